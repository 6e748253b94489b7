# State fields that another version has added

Adding one nullable field paused 2,016 of 6,000 keys in a trial rollout, when their partitions moved back to an old node. The
strict codec was right to refuse, because the old code's next write would have dropped the field.

| option | |
| --- | --- |
| Ignore unknown properties | Loses the value at the old code's next write |
| Retry the paused keys after the rollout | Does nothing for a rollback, and timers wait meanwhile |
| A field for unknown properties in users' classes, as in Protobuf | Records cannot have one, and a handler that builds a new record drops it |
| Run such keys on the newer jar | A rollback is meant to stop that jar |
| **Merge the unknown fields into the old code's write** | Chosen. It needs no declaration, and starts only after the strict decoding has failed, so other values pay one null check per write |

## Telling an addition from a rename

A renamed field also looks unknown, and reading its new name as null could place a second hold. So the stored value must contain all that the
class would write. `@JsonInclude(NON_NULL)` defeats that test on JSON: the renamed field is null, and so omitted. The test therefore
uses the names in the packed schema, and the merged value lists every null.

## The merged value

Embedded JSON was the obvious form. It would turn a `Long` in an untyped field into an `Integer`, and forget which sets are sorted.
`StateTree` writes the existing packed kinds instead, each value with its own schema, so the format is unchanged. Each merged value
is decoded and compared before it is stored.

## Lists

| matching | failure |
| --- | --- |
| By index | After a removal, every later element gets its neighbor's field |
| By object identity | Records are rebuilt |
| By similarity | Guesses, and a wrong guess is a wrong answer |
| **Equal elements, then the gaps between them if their lengths agree** | Any other gap pauses the key. An element that is changed and moved at once looks like a removal and an insertion, as a sliding window does, and loses the field |

`AddedFieldTest` lets both versions edit one list in 200 random steps, and compares it with the new version's own result.
