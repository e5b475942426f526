//! A gateway beside one of 0.3.0, whose terms do not state its retention.

use super::harness::*;
use crate::harness::{Cluster, get, until};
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
    until("it says why", || get(cluster.spare_port(), "/readyz").1.contains("of 0.3.0"));
    block_on(async {
        assert_eq!(send(app.get("/v1/transactions/0")).await.0, 503);
        assert_eq!(send(app.post("0", "?topic=t", "10")).await.0, 503);
        assert_eq!(position(&app.pay("37", "?topic=t", "10").await).slot, slots[37]);
        drop(standby);

        let (_standby, app) = start(&cluster, &["--keep-hours", "72", "--lower-keep-hours"]);
        assert_eq!(position(&app.pay("0", "?topic=t", "10").await).slot, slots[0]);
        app.pay("new", "", "10").await;
    });
}
