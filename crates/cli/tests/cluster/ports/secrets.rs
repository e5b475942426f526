//! Credentials that are given in the wrong place stay out of errors and logs.

use crate::harness::Cluster;

#[test]
fn no_message_quotes_a_secret_that_is_given_in_the_place_of_a_path_or_a_url() {
    let cluster = Cluster::created(4);
    let pem = "-----BEGIN PRIVATE KEY-----\nhunter2\n-----END PRIVATE KEY-----";
    let (identity, url) = (
        &format!("--identity={pem}"),
        &format!("http://me:hunter2@127.0.0.1:{}", cluster.client_port(0)),
    );
    let config = cluster.config(0);
    cluster.edit(
        &config,
        "[listen]",
        &format!("[port]\ncertificate = 'a'\nkey = {pem:?}\n[listen]"),
    );
    for (args, cause) in [
        (&["node", "--config", &config][..], "`port.key`"),
        (&["status", "--identity", pem], "holds a key"),
        (&["status", identity], "--identity"),
        (&["status", "--via", url], "--via"),
        (&["status", "--via", &url["http://".len()..]], "--via"),
        (&["status", "--node", "0", "--token-file", "hunter2"], "file of the token"),
        (&["gateway", "--dir=g", "--payer-key", "account = 0\nsecret = 'hunter2'"], "--payer-key"),
        (
            &["gateway", "--listen=127.0.0.1:0", "--listen-token-file=hunter2"],
            "--listen-token-file",
        ),
        (&["submit", "x", "--key", "k", "--gateway", url], "--gateway"),
        (&["submit", "x", "--key", "k", "--gateway-token-file=hunter2"], "--gateway-token-file"),
        (&["charter", "enrol", "bank", "--peer", "127.0.0.1:2", "--client", url], "--client"),
    ] {
        let refusal = cluster.refusal(args);
        assert!(refusal.contains(cause) && !refusal.contains("hunter2"), "{args:?}: {refusal}");
    }
    for args in [&["status"][..], &["status", "--help"]] {
        let output = cluster.command(args).env("TIDELOG_VIA", url).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(said.contains("--via") && !said.contains("hunter2"), "{said}");
    }
}
