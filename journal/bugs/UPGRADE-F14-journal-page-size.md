# UPGRADE-F14: a journal page had 69 MB

Found by the independent upgrade audit. A default page of a key with packed state got status 429 on an idle
node.

**Cause.** The limit counted packed bytes, which the client expands to JSON. Pages of map entries had the same
mistake.

**Fix.** Both count the unpacked size (`UnpackedSize`).

**Test.** `ListingSizeTest`, for journals and maps.

**Cost and limits.** The leader unpacks the values of each page once; not measured.
