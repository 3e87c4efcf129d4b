# Open bugs that have had no attempt at a fix

Found by a model that did not write the code. The causes are from reading it. The README's known issues name the tests.

| Bug | Cause | Possible fix |
| --- | --- | --- |
| Deleted segment files count as good copies | The probe of a disk opens no segment | Let it open one live segment |
| The only disk of a running server is not named when it dies | `list_failed_disks` skips a server without a target that is up | Use the server's own liveness |
