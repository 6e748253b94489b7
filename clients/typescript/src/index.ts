export { Client } from "./client.js";
export type { BatchEvent, BatchOptions, BatchResult, EventResult, KeyState, SubscriptionOptions } from "./client.js";
export type { Consumer, Emit, Page } from "./consumer.js";
export { DockslipError } from "./transport.js";
export type { ClientOptions, Problem } from "./transport.js";
