# Two commands could not be repeated after an outage of the store

**Found by** an independent, model-run test.

**Symptom.** While the report log's store is down, a command applies, and fails with an unknown outcome. A repeated `rows unhide` then failed, because the row had left the list. `settings` stopped after its first option. The error advised checking that the cluster runs.

**Cause.** Both commands took a failure for "no effect".

**Fix.** `rows unhide` always sends its request, so that a repetition is logged, and fails only if the row is neither listed nor published, which is what a mistyped value looks like.
`settings` sends each option, and names each that failed. The advice appears only if no server has responded.

**Tests.** `unhide_is_safe_to_repeat_but_refuses_a_mistyped_value` and `each_option_is_sent_and_named_although_the_first_has_an_unknown_outcome`.
