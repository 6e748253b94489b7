openapi: 3.0.3
info: {title: x, version: "1"}
paths: {}
components:
  schemas:
    Pay: {type: object, required: [id], properties: {id: {type: string}, amt_in_cents: {type: integer, format: int64}, unit: {type: string, default: kg}, status: {type: string, enum: [in-transit, done]}, at: {type: string, format: date-time}, tags: {type: array, items: {type: string}}, "@ref": {type: string}}}
    Nul: {type: object, properties: {note: {type: string, nullable: true}}}
