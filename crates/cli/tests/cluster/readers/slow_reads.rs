//! Reads that are paused between their pages, as a gateway's are for a slow application.

use tidelog_client::{Client, Options, Select};

use crate::gateway::harness::cluster_file;
use crate::harness::Cluster;
use crate::signing::{Writer, block_on, payment};

#[test]
fn a_current_read_that_has_its_barrier_needs_no_quorum_after_a_pause() {
    for has_mirrors in [false, true] {
        let mut cluster = if has_mirrors { Cluster::mirrored(2) } else { Cluster::running(4) };
        let (mut writer, data) = (Writer::new(&cluster, 0), "1".repeat(600_000));
        (0..4).for_each(|key| _ = writer.extend(&[payment(&key.to_string(), "bob", &data)]));
        block_on(async {
            let client = Client::of(cluster_file(&cluster), Options::default()).unwrap();
            let read = |topic| client.entries(Select { topic, current: true, ..Select::default() });
            let (mut readers, mut payments) = ([None, Some("bob".into())].map(read), 0);
            for reader in &mut readers {
                payments += reader.next().await.unwrap().unwrap().entries.len();
            }
            // Checkpoints and attestations then cover both barriers.
            let mut later = read(Some("carol".into()));
            while later.next().await.transpose().unwrap().is_some() {}
            (2..4).for_each(|node| cluster.kill(node));
            for reader in &mut readers {
                reader.pause();
                while let Some(page) = reader.next().await {
                    payments += page.unwrap().entries.len();
                    reader.pause();
                }
            }
            assert_eq!(payments, 8);
        });
    }
}
