# The simulation restarted a sole metadata node without storage servers

Found by seeds 9300888, 9301108 and 9302685 of a model-run search. The workload was wrong, not the product.

- **Symptom.** `check_silent_session` found no leader after it had restarted the only metadata node.
- **Cause.** The check of the safety reports stops three failure domains, and these runs had only three. A sole node serves no files until a target
  [has confirmed](../445-witnesses.md) that its disk is current, and its log said so.
- **Fix.** The check first starts the storage servers.
