# T4: three checks of the black-box test were too lenient

Found by a model that did not write the code.

| Check | It allowed | It now allows |
| --- | --- | --- |
| A mount reads its own failed write | The bytes counted as buffered for ever | 120 s after the failure (f89ba8e) |
| A lock is refused | One failed holder excused every later refusal | 180 s after the failure, or 360 s after the start of a call without a reply (f89ba8e) |
| A write with immediate sync fails | Any error of a partial write whose file may be unreadable, an exception that the promises had dropped | Only `EIO`, after 60 s with too few failure domains up. This also applies to a put |

The checker counts each server that a layout or fault of the history names as one failure domain.

**Test.** `test_immediate_write_may_fail_only_after_a_shortage_of_domains`. Four of its six cases fail with the earlier check.
Two runs of 90 s (51,331 requests) passed the strict check. No write returned an error in them.
