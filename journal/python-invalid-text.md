# Python raised another exception than `ClientError`, with the value in it

**Found by** an independent, model-run test.

**Symptom.** An unpaired surrogate raised `UnicodeEncodeError`, whose `repr` has the measured value. An `amount` of 2^63 and a negative timeout raised `ValueError`.

**Cause.** The package left these conversions to UniFFI.

**Fix.** The text raises `ClientError` without a context. The amount saturates as every total does, and a negative timeout is 0.

**Tests.** `test_python_invalid_text_raises_client_error_without_the_value`.

**Cost.** None.
