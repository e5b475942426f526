//! All validators lose all that they had, and begin another log under the same keys.

use std::fs;

use crate::gateway::harness::{PAYER, copy_folder, logged, start, start_in};
use crate::harness::{Cluster, until};

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_whose_payment_the_log_has_lost_ends_and_does_not_start_again() {
    for is_longer in [false, true] {
        let mut cluster = Cluster::created(4);
        copy_folder(&cluster, ".tidelog", "founding");
        cluster.start_all();
        let (first, app) = start(&cluster, &[]);
        let lost = app.pay("lost", "", "10").await["slot"].as_u64();
        drop(first);
        (0..4).for_each(|node| cluster.kill(node));
        fs::remove_dir_all(cluster.path(".tidelog")).unwrap();
        fs::rename(cluster.path("founding"), cluster.path(".tidelog")).unwrap();
        cluster.start_all();
        if is_longer {
            let (_other, app) = start_in(&cluster, "other", 1, &[]);
            for key in 0.. {
                if app.pay(&key.to_string(), "", "10").await["slot"].as_u64() > lost {
                    break;
                }
            }
        }

        let (mut gateway, _) = start(&cluster, &[]);
        until("it has ended", || gateway.0.try_wait().unwrap().is_some());
        assert!(!gateway.0.wait().unwrap().success() && logged(&cluster).contains("has forked"));
        (0..4).for_each(|node| cluster.kill(node));
        let flags = ["gateway", "--listen", "127.0.0.1:0", "--dir", "outbox", PAYER[0], PAYER[1]];
        assert!(cluster.refusal(&flags).contains("has forked"));
    }
}
