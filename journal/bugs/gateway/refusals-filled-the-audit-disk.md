# A monitor's token filled the audit log's disk, and stopped all payments

**Found by** an independent test of leads, run by a model.

**How it showed.** 130,000 refused requests filled a disk of 50 MB in 80 s, and payments then got 503.

**Cause.** Only strangers' lines were limited. Malformed payments on a stream had the same fault, at 50,000 lines a request.

**Fix.** Every line that follows no `received` counts against its application's allowance of 600 a minute, and the next one says how many were `omitted`.

**Cost.** A flood of refusals is counted, and not listed. A credential that may pay can still fill the disk with well-formed payments and retries, each of which must have its lines.

**Test.** `each_credentials_refusals_get_a_limited_number_of_lines`.
