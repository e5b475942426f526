//! An exporter whose table holds what the validators now contradict.

use super::{Exporter, create, database, export, refusal};
use crate::harness::{Cluster, until};
use crate::readers::forks::{fork, outgrow, start_with_backups};

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn an_exporter_ends_rather_than_add_the_rows_of_a_fork() {
    let mut cluster = Cluster::created(4);
    start_with_backups(&mut cluster);
    let postgres = database(&cluster);
    (0..20).for_each(|number| drop(cluster.submit(0, &format!("lost {number}"))));
    let checkpointed = ["--table", "checkpointed", "--topic", "bob"];
    let attested = ["--table", "attested", "--topic", "bob", "--signers", "0"];
    for flags in [&checkpointed[..], &attested[..4]] {
        create(&cluster, &postgres, flags);
    }
    let tables = [&[][..], &checkpointed, &attested];
    tables.iter().for_each(|flags| drop(export(&cluster, &postgres, flags)));
    let mut follower = Exporter::start(&cluster, &postgres, &[]);
    until("it follows", || follower.logged().contains("exporting to"));

    fork(&mut cluster);
    let held = postgres.next_slot("tidelog").unwrap();
    for slots in [0, held] {
        outgrow(&cluster, slots);
        for flags in tables {
            assert!(refusal(&cluster, &postgres, flags).contains("the log has forked"));
        }
    }
    until("the follower has ended", || follower.process.0.try_wait().unwrap().is_some());
    assert!(follower.logged().contains("the log has forked"));
    let lost = "SELECT count(*), bool_and(data LIKE 'lost%') FROM tidelog";
    assert_eq!(postgres.query(lost), "20|t");
}
