# `lost restore` discarded saves during a reboot

Found by a tester.

**Symptom.** It rolled back files whose server was down for seconds.

**Cause.** Unavailable bytes justified a restore, like lost ones.

**Fix.** Only lost bytes do. The refusal already said to run `ridge server fail` first.

**Test.** `LostRestore.IsRefusedWhileAServerReboots`.

**Cost.** An operator must fail a server that is gone, or wait for the failure delay.
