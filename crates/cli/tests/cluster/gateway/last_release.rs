//! A gateway beside one of 0.3.0, whose terms do not state its retention.

use super::harness::*;
use crate::harness::{Cluster, until};
use crate::signing::{Writer, block_on, payment};

#[test]
fn a_standby_beside_a_writer_of_the_last_release_calls_no_key_new_that_it_has_not_read() {
    let cluster = Cluster::running(4);
    let mut writer = Writer::new(&cluster, 0);
    writer.elapsed = 10 * 3_600_000;
    let slots =
        Vec::from_iter((0..38).map(|key| writer.extend(&[payment(&key.to_string(), "t", "10")])));
    cluster.log(1);

    let (standby, app) = start(&cluster, &["--via", "1"]);
    block_on(async {
        assert_eq!(position(&app.pay("0", "?topic=t", "10").await).slot, slots[0]);
        app.pay("new", "", "10").await;
        until("it says what is left to do", || logged(&cluster).contains("--lower-keep-hours"));
        drop(standby);

        let (_standby, app) = start(&cluster, &["--keep-hours", "72", "--lower-keep-hours"]);
        assert_eq!(position(&app.pay("0", "?topic=t", "10").await).slot, slots[0]);
        app.pay("newer", "", "10").await;
    });
}
