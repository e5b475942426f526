# A leaver on an old disk handed on before its witness had answered

**Found by** [an independent review](../../reviews/breaking-the-protocols-fixes.md), run by a model.

**How it showed.** A leaver's disk was put back while its witness was out of reach. It handed on a batch that its lost history had sealed again, so those transactions were logged twice.

**Cause.** Votes waited for the witness, and handing on did not.

**Fix.** A leaver hands on nothing until its witness has been read. It still counts those batches, so nobody is told that it may be switched off.

**Cost.** A leaver whose witness is out of reach keeps its accepted transactions until that is back, or is declared gone. Its `status` names the witness.

**Test.** `a_leaver_on_an_old_disk_hands_on_nothing_before_its_witness_has_answered`, which was expected to fail.
