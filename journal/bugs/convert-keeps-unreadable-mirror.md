# `mirror convert` deleted an intact mirror and kept one on a dead server

Found by a model that did not write the code.

- **Symptom.** With one server down, a conversion from three mirrors to two exited with 0 and left a fault tolerance of 0.
- **Cause.** A removal needed only one verified data mirror, and never looked at parity.
- **Fix.** The removal of a conversion requires every remaining mirror without `nosync` to be verified, parity included.
- **Test.** `test_convert_keeps_intact_mirror_beside_unreadable_one`.
- **Cost.** A conversion reads the parity too. It is refused while another mirror of the file has a blob on a server that is down.
