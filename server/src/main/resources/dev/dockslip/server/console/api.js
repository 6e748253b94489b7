// Requests to the HTTP API of the node that served the page.

const TOKEN_ITEM = "dockslip-token";
const REQUEST_TIMEOUT_MILLIS = 15_000;

/** Dispatches "unauthenticated" when the node asks for a token. */
export const session = new EventTarget();

export const hasToken = () => TOKEN_ITEM in sessionStorage;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_ITEM, token);
export const removeToken = () => sessionStorage.removeItem(TOKEN_ITEM);

/** Returns the response's body, or throws an error with the problem's detail and status. */
export async function sendRequest(method, path, bodyText, condition = {}) {
  const authorization = hasToken() ? { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_ITEM)}` } : {};
  const headers = { ...authorization, ...condition };
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS);
  const body = bodyText === undefined ? undefined : new Blob([bodyText], { type: "application/octet-stream" });
  const response = await fetch(path, { method, headers, body, signal }).catch((cause) => {
    throw new Error(`${location.host} did not answer: ${cause.message}`);
  });
  if (response.ok) {
    return response.text();
  }
  const { detail, etag } = await response.json();
  if (response.status === 428) {
    return sendRequest(method, path, bodyText, { "If-Match": etag });
  }
  if (response.status === 401) {
    session.dispatchEvent(new CustomEvent("unauthenticated", { detail }));
  }
  throw Object.assign(new Error(detail), { status: response.status });
}

export const fetchJson = async (path) => parseJson(await sendRequest("GET", path));

/** A number that a double would alter, such as a 64-bit id, keeps its source text. */
export function parseJson(text) {
  return JSON.parse(text, (_, value, { source }) =>
    typeof value === "number" && String(value) !== source ? JSON.rawJSON(source) : value,
  );
}

export function formatKeyPath(keyType, key) {
  // Browsers remove dot segments even if they are percent-encoded, which would select another key.
  if (key === "." || key === "..") {
    throw new Error(`a browser cannot request the key '${key}'; use the command line`);
  }
  return `/v1/keys/${encodeURIComponent(keyType)}/${encodeURIComponent(key)}`;
}
