# Creating an empty partition stopped the export

**Found by** an independent test of the clients, run by a model.

**How it showed.** An owner created the next partition in a transaction that lasted while a payment arrived. The exporter then said that somebody else had written the table, and waited for an operator.

**Cause.** The write read the catalogue, waited in its `COPY` for the owner's lock, filled the new partition, saw that the catalogue had changed, and rolled back. The dead rows left the partition with a size, which is how a loaded one is told.

**Fix.** A write takes its locks before it reads the catalogue, so it seals the partition while that is empty.

**Cost.** A write waits for a lock on any partition, and no longer only on those that it fills. `ATTACH PARTITION` without a default partition takes no lock that conflicts. If it commits in the millisecond between the reading and the `COPY`, and gets rows from that, the seal still breaks. No row is lost or repeated then.

**Test.** `a_follower_sees_a_change_that_commits_while_its_write_waits`.
