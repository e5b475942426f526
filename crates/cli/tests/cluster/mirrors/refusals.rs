//! An operator's mistakes with mirrors are named, and lose nothing.

use std::fs;

use super::{json, log_at};
use crate::harness::{Cluster, until};

const CLUSTER: &str = ".tidelog/cluster.toml";
const VALIDATOR: &str = ".tidelog/node-0/node.toml";
const MIRROR: &str = ".tidelog/mirror-4/node.toml";

/// Requires that `command` is refused with `words` while `file` has `new` in place of `old`.
#[track_caller]
fn assert_refused(
    cluster: &Cluster,
    (file, old, new): (&str, &str, &str),
    command: &[&str],
    words: &str,
) {
    let before = fs::read(cluster.path(file)).unwrap();
    cluster.edit(file, old, new);
    let refusal = cluster.refusal(command);
    assert!(refusal.contains(words), "with {new}: {refusal}");
    fs::write(cluster.path(file), before).unwrap();
}

#[test]
fn a_malformed_list_or_setting_is_refused_with_its_key() {
    let cluster = Cluster::created_with_mirrors(4, 2);
    let text = fs::read_to_string(cluster.path(CLUSTER)).unwrap();
    let keys = Vec::from_iter(text.lines().filter(|line| line.starts_with("signing_key")));
    let [taken, own] = [0, 5].map(|node| format!(":{}\"", cluster.peer_port(node)));
    let weak = format!("signing_key = \"{}\"", "00".repeat(32));
    for (edit, words) in [
        ((CLUSTER, "agree = 2", "agree = 3"), "`agree` must not be above"),
        ((CLUSTER, "id = 4", "id = 3"), "`id` of mirror 3 is a validator's"),
        ((CLUSTER, "id = 5", "id = 4"), "rising node id"),
        ((CLUSTER, "mirror-5", "node-1"), "`name` of mirror 5 is another node's"),
        ((CLUSTER, "mirror-5", "mirror 5"), "`name` of mirror 5 is malformed"),
        ((CLUSTER, &own, &taken), "`peer` of mirror 5 is listed twice"),
        ((CLUSTER, keys[5], keys[0]), "`signing_key` of mirror 5 is a validator's"),
        ((CLUSTER, keys[5], keys[4]), "that of an earlier mirror"),
        ((CLUSTER, keys[5], &weak), "mirror 5 has a malformed key"),
        ((MIRROR, "\ndata = ", "\nvote_only = true\ndata = "), "a mirror does not vote"),
    ] {
        assert_refused(&cluster, edit, &["mirror", "--config", MIRROR], words);
    }
}

#[test]
fn the_key_or_folder_of_another_node_is_refused_and_left_whole() {
    let mut cluster = Cluster::mirrored(2);
    let log = [cluster.submit(0, "pay")];
    assert_eq!(log_at(&cluster, 4, 0), log);
    assert!([0, 4, 5].into_iter().all(|node| cluster.terminate(node).success()));
    cluster.ok(&["dev", "--no-run", "--dir", "other", "--mirrors", "1"]);

    assert!(cluster.refusal(&["mirror", "--config", VALIDATOR]).contains("`tidelog node --config"));
    assert!(cluster.refusal(&["node", "--config", MIRROR]).contains("`tidelog mirror --config"));
    for (command, config, old, new, words) in [
        (
            "mirror",
            MIRROR,
            "node.key",
            "../../other/mirror-4/node.key",
            "no mirror with this key\nremedy: if a charter has added it, run `tidelog charter update`",
        ),
        ("mirror", MIRROR, "\"data\"", "\"../node-0/data\"", "node 0 of cluster"),
        ("mirror", MIRROR, "\"data\"", "\"../mirror-5/data\"", "node 5 of cluster"),
        ("node", VALIDATOR, "\"data\"", "\"../mirror-4/data\"", "node 4 of cluster"),
    ] {
        assert_refused(&cluster, (config, old, new), &[command, "--config", config], words);
    }
    assert!(cluster.ok(&["fsck", "--config", VALIDATOR]).contains("safety records  intact"));
    assert!(!cluster.ok(&["fsck", "--config", MIRROR]).contains("whole log       0 slots"));
}

#[test]
fn a_mirror_with_other_payers_says_so() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    fs::copy(cluster.path(CLUSTER), cluster.path(".tidelog/odd.toml")).unwrap();
    cluster.edit(".tidelog/odd.toml", "payer-1", "payer-one");
    cluster.edit(MIRROR, "cluster.toml", "odd.toml");
    (0..5).for_each(|node| cluster.start(node));
    until("it names the cause", || cluster.get(4, "/v1/status").1.contains("have other payers"));
    assert_eq!(json(&cluster, 4, "/readyz").0, 503);
}

#[test]
fn a_refused_change_of_the_list_leaves_the_cluster_file_as_it_was() {
    let cluster = Cluster::created_with_mirrors(4, 2);
    cluster.edit(CLUSTER, "[rules]", "# Agreed in May.\n[rules]");
    let text = || fs::read_to_string(cluster.path(CLUSTER)).unwrap();
    let before = text();
    let enrol = |name, id| {
        [
            "found",
            "mirror",
            name,
            "--id",
            id,
            "--dir",
            name,
            "--cluster",
            CLUSTER,
            "--peer",
            "127.0.0.1:1",
            "--client",
            "http://127.0.0.1:2",
        ]
    };
    assert!(cluster.refusal(&enrol("new", "5")).contains("the id 5 is that of mirror-5"));
    assert!(cluster.refusal(&enrol("node-2", "6")).contains("is another node's"));
    cluster.ok(&enrol("new", "6"));

    let set = |flag, value| ["found", "set-mirrors", CLUSTER, flag, value];
    let add = set("--add", "exchange/new.mirror");
    assert_refused(&cluster, ("exchange/new.mirror", ":2\"", ":3\""), &add, "was changed since");
    assert!(cluster.refusal(&set("--remove", "mirror-4")).contains("`agree` must not be above"));
    assert!(cluster.refusal(&set("--remove", "nobody")).contains("lists no mirror"));
    assert_eq!(text(), before);

    let fingerprint = cluster.ok(&add);
    assert_eq!(cluster.ok(&add), fingerprint);
    assert_ne!(cluster.ok(&set("--remove", "new")), fingerprint);
    let after = "agree = 2\nformer_mirrors = [6]\nformer_mirror_names = [\"new\"]\n";
    assert_eq!(text(), before.replace("agree = 2\n", after));
}

#[test]
fn a_command_keeps_to_a_locked_mirror_only_with_its_token() {
    let mut cluster = Cluster::created_with_mirrors(4, 1);
    let port = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let ca = ".tidelog/mirror-4/port.pem";
    fs::write(cluster.path(ca), port.cert.pem()).unwrap();
    fs::write(cluster.path(".tidelog/mirror-4/port.key"), port.signing_key.serialize_pem())
        .unwrap();
    let token = cluster.ok(&["token", "--config", MIRROR]);
    fs::write(cluster.path("token"), &token).unwrap();
    let hash = tidelog_core::Digest::of(token.trim().as_bytes());
    let lock = &format!(
        "[port]\ncertificate = 'port.pem'\nkey = 'port.key'\n\
         [[port.clients]]\nname = 'payee'\nrights = ['read']\ntoken_sha256 = '{hash}'\n[listen]"
    );
    cluster.edit(MIRROR, "[listen]", lock);
    let address = format!("://127.0.0.1:{}", cluster.client_port(4));
    cluster.edit(CLUSTER, &format!("http{address}"), &format!("https{address}"));
    (0..5).for_each(|node| cluster.start(node));
    let read = ["read", "--via", "mirror-4", "--current", "--ca", ca];
    let said = || String::from_utf8(cluster.run(&read, b"").stderr).unwrap();
    until("it denies a stranger", || said().contains("needs a client certificate"));
    let read = [&read[..], &["--token-file", "token"]].concat();
    until("it serves the payee", || cluster.run(&read, b"").status.success());
}
