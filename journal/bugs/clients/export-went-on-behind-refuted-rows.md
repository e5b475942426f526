# A restarted export went on behind refuted rows

**Found by** an independent test of reads that a payer and mirrors have misled, run by a model.

**How it showed.** A payer and two of three mirrors invented a payment, and the honest mirror was heard 2 s later. The exporter had committed the row, and exited with "discard…". The next run exited 0 and said that the table "holds the log". A hidden payment stayed missing in the same way.

**Cause.** The late check and its verdict lived only in the process. So a restart forgot a verdict, and an exporter that ended or was killed before the honest mirror spoke never got one.

**Fix.** [The position keeps both](../../decisions/clients/the-exports-late-check.md): the slots that are still open to a late signer, which every exporter reads again, and the slot from which rows are refuted, which only `adopt` clears.

**Cost.** The export of a topic hashes each payment once more. At its start it reads the last block or two again, or about 64 pages while a signer is silent. An exporter of 0.4.0 refuses refuted tables too, but forgets the open slots when it writes.

**Tests.** `export::refutations`, with an exporter that hears the truth, one that is killed first, and runs that end first.
