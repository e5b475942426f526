# A bucket's error could show its credentials to every client

**Found by** an independent test, as a lead that it had no time for.

**How it showed.** A mock server answered `ExpiredToken` with the token in its body, and the archive's error quoted all of it. Such errors go to the log and the status.

**Cause.** The S3 library puts the body of any failed answer in its error.

**Fix.** Our HTTP client hands the library only the `Code` and the `Region` of a failed answer, and each only if it is a short word. Masking known secrets would miss those that the library fetches or derives. The cost is that operators no longer see the server's `Message`, or a proxy's page.

**Test.** `an_error_quotes_the_code_of_an_answer_and_no_credential_that_it_echoes`.
