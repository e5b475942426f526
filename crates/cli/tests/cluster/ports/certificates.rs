//! A gateway reports on its port as a validator does.

use std::fs;

use crate::gateway::harness::{logged, start};
use crate::harness::{Cluster, until};

const NEW_YEAR_2020: u64 = 1_577_836_800;
const NEW_YEAR_2100: u64 = 4_102_444_800;

#[tokio::test(flavor = "multi_thread")]
async fn a_gateway_shows_its_traffic_and_when_its_certificate_expires_and_logs_that_it_has() {
    let cluster = Cluster::created(4);
    for (year, expiry, is_rejected) in [(2100, NEW_YEAR_2100, false), (2020, NEW_YEAR_2020, true)] {
        let mut params = rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap();
        params.not_after = rcgen::date_time_ymd(year, 1, 1);
        let key = rcgen::KeyPair::generate().unwrap();
        let pem = params.self_signed(&key).unwrap().pem() + &key.serialize_pem();
        fs::write(cluster.path("tls.pem"), pem).unwrap();
        let (_gateway, mut app) = start(&cluster, &["--listen-identity", "tls.pem"]);
        let unchecking =
            reqwest::Client::builder().no_proxy().tls_danger_accept_invalid_certs(true);
        app.http = unchecking.build().unwrap();

        assert_eq!(app.metric("certificate_expiry_timestamp_seconds").await, expiry);
        assert_eq!(app.metric("certificate_rejected").await, u64::from(is_rejected));
        for bytes in ["client_sent_bytes_total", "client_received_bytes_total"] {
            assert!(app.metric(bytes).await < app.metric(bytes).await);
        }
        until("it complains", || logged(&cluster).contains("which has expired") == is_rejected);
    }
}
