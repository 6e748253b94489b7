# State fields that another version has added

Adding one nullable field paused 2,016 of 6,000 keys in a trial rollout, when their partitions moved back to an old node. The
strict codec was right to refuse, because the old code's next write would have dropped the field.

| option | |
| --- | --- |
| Ignore unknown properties | Loses the value at the old code's next write |
| Retry the paused keys after the rollout | Does nothing for a rollback, and timers wait meanwhile |
| A field for unknown properties in users' classes, as in Protobuf | Records cannot have one, and a handler that builds a new record drops it |
| Run such keys on the newer jar | A rollback is meant to stop that jar |
| **Merge the unknown fields into the old code's write** | Chosen. It needs no declaration, and starts only after the strict decoding has failed, so other values pay a null check per write and one small object per read |

## Telling an addition from a rename

A renamed field also looks unknown, and reading its new name as null could place a second hold. So the stored value must contain all that the
class would write. `@JsonInclude(NON_NULL)` defeats that test on JSON: the renamed field is null, and so omitted. The test therefore
uses the names in the packed schema, and the merged value lists every null.

## The merged value

Embedded JSON was the obvious form. It would turn a `Long` in an untyped field into an `Integer`, and forget which sets are sorted.
`StateTree` writes the existing packed kinds instead, each value with its own schema, so the format is unchanged. Each merged value
is decoded and compared before it is stored.

## Which object a field belongs to

| matching | failure |
| --- | --- |
| By index | After a removal, every later element gets its neighbor's field |
| By path, and in lists by equal elements and then by gaps of equal length | Built first, and wrong. An audit moved a stop from one list to another, which lost its hold; replaced a stop, which gave the new one the old one's hold; and updated and sorted two stops, which swapped theirs. The random test had only the operations that the rule was designed for |
| By equal known fields | A new stop that equals an old one gets its hold |
| **By the identity of Java objects, across the whole run** | A rebuilt nested record has no certain origin. If an object with an added value disappears, and a new one of its class appears, the key pauses |

The outermost object of a value or map entry is the exception, because its key identifies it, and handlers rebuild it all the time. That
stops being certain if the old object was also stored elsewhere, or the run has read any other object of its class. The key then pauses too. The second condition first
only caught an unchanged object from another value, and the audit then gave `current.set(next.withEta(eta))` the hold of the previous stop.

Jackson's generator knows the object that it is writing, so a `PrettyPrinter` collects the identities without a second reflection over users' classes.

## A rebuilt nested record (J33, open)

The old code's `stops.set(0, new Stop(stop.id(), eta))` can stand for two programs. In the new version, one copies the hold and the other starts without it. Both old programs read the same
objects and write the same bytes, so no rule on reads and writes is right for both. The remaining ideas were checked against that pair:

| idea | verdict |
| --- | --- |
| The new object shares a Java reference, such as its id string, with exactly one removed object | That shows a derivation, but not the same entity: a replacement stop takes over the address |
| Only one field differs | `withEta` and `withId` look the same |
| Keep the fields as an orphan of the key, for the new version | The new version has the same doubt, and meanwhile reads a null hold |
| An annotation that names the identity | It has to be in the old version, which could as well declare the field |

The pause is the only answer that loses and invents nothing. `AddedFieldTest.rebuiltNestedRecordKeepsItsAddedField` is expected to fail.
