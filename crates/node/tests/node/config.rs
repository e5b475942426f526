use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use tempfile::TempDir;
use tidelog_core::{Addresses, FileError, Rules, ValidatorId};
use tidelog_node::Config;
use tidelog_node::config::{Listen, NodeFile};
use tidelog_node::found::Dealt;

fn deal(seed: u8, host: &str) -> Dealt {
    let addresses = (0..4).map(|id| Addresses {
        peer: format!("{host}:750{id}"),
        client: format!("http://{host}:740{id}"),
    });
    Dealt::new(addresses.collect(), Rules::for_size(4), [seed; 32]).unwrap()
}

/// Validator 2 of a cluster of four.
struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        let folder = Self(TempDir::new().unwrap());
        let dealt = deal(1, "localhost");
        let [peers, clients] = [7502, 7402].map(|port| ([127, 0, 0, 1], port).into());
        let file = NodeFile::new(Listen { peers, clients });
        dealt.write_cluster_file(&folder.path("cluster.toml")).unwrap();
        dealt.create_node(ValidatorId(2), &folder.path("node"), &file).unwrap();
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn edit(self, name: &str, old: &str, new: &str) -> Self {
        let text = fs::read_to_string(self.path(name)).unwrap();
        assert!(text.contains(old), "{name} has no {old}");
        fs::write(self.path(name), text.replacen(old, new, 1)).unwrap();
        self
    }

    fn load(&self) -> Result<Config, FileError> {
        Config::load(&self.path("node/node.toml"))
    }

    fn refusal(&self) -> FileError {
        self.load().err().expect("the configuration was accepted")
    }
}

#[test]
fn a_validator_learns_who_it_is_from_its_keys() {
    assert_eq!(Folder::new().load().unwrap().me().seat(), Some(ValidatorId(2)));
}

#[test]
fn a_cluster_is_known_by_its_keys_and_not_by_its_addresses() {
    let id = |dealt: Dealt| dealt.cluster.committee.id();
    assert_eq!(id(deal(1, "here")), id(deal(1, "there")));
    assert_ne!(id(deal(1, "here")), id(deal(2, "here")));
}

#[test]
fn a_peer_can_be_dialed_at_another_address() {
    let folder = Folder::new().edit("node/node.toml", "[limits]", "[dial]\n3 = 'vpn:1'\n[limits]");
    let config = folder.load().unwrap();
    assert_eq!(config.cluster().addresses[3].peer, "vpn:1");
    assert_eq!(config.cluster().addresses[1].peer, "localhost:7501");
}

#[test]
fn each_mistake_is_refused_with_its_file_and_its_key() {
    let bad_endpoint = "[archive]\nbucket = 's3://logs'\noptions.endpoint = 'minio:9000'";
    let slow_batches = "[ordering]\nbatch_interval_ms = 500000\n[limits]";
    let mistakes = [
        ("node/node.toml", "data =", "date =", "unknown field `date`"),
        ("node/node.toml", "\"node.key\"", "\"lost.key\"", "`key` names"),
        (
            "node/node.toml",
            "127.0.0.1:7502",
            "7502",
            "column 9: invalid socket address syntax in `listen.peers`",
        ),
        ("node/node.toml", "7502", "7402", "`listen.peers`"),
        ("node/node.toml", "127.0.0.1:7502", "0.0.0.0:7402", "`listen.peers`"),
        ("node/node.toml", "7502", "0", "`listen.peers` has port 0"),
        ("node/node.toml", "[limits]", "[limits]\nwhole_log_mb = 500000000000", "no disk holds"),
        ("node/node.toml", "[archive]", "[archive]\nbucket = 's3:///logs'", "`archive.bucket`"),
        ("node/node.toml", "[archive]", "[archive]\noptions.region = 'a'", "no `archive.bucket`"),
        ("node/node.toml", "[archive]", bad_endpoint, "`archive.options.endpoint`"),
        (
            "node/node.toml",
            "[limits]",
            "[ordering]\nview_timeout_ms = 0\n[limits]",
            "view_timeout_ms`",
        ),
        ("node/node.toml", "[limits]", slow_batches, "`ordering.batch_interval_ms`"),
        (
            "node/node.toml",
            "[listen]",
            "vote_only = true\n[listen]",
            "`limits.whole_log_mb` is not",
        ),
        (
            "node/node.toml",
            "[limits]",
            "[witness]\nfolder = 'data/w'\n[limits]",
            "`witness.folder`",
        ),
        (
            "node/node.toml",
            "[limits]",
            "[witness]\nfolder = '../node/data'\n[limits]",
            "`witness.folder`",
        ),
        ("node/node.toml", "= 1024", "= 1", "`limits.chunk_store_mb`"),
        ("node/node.toml", "[archive]", "[archive]\nbucket = '/mnt'", "`archive.bucket`"),
        ("node/node.toml", "[limits]", "[dial]\n4 = 'vpn:1'\n[limits]", "`dial.4`"),
        ("node/node.toml", "[limits]", "[dial]\n3 = 'vpn'\n[limits]", "`dial.3`"),
        ("cluster.toml", "version = 2", "version = 3\nnovelty = 1", "`version` is 3"),
        ("cluster.toml", "version = 2", "version = 1", "`version` is 1"),
        ("cluster.toml", "epoch = 0", "epoch = 1", "`fingerprint` does not match"),
        ("cluster.toml", "window = 4", "window = 3", "`fingerprint` does not match"),
        ("cluster.toml", "leader_views = 3", "leader_views = 0", "`fingerprint` does not match"),
        ("cluster.toml", "batches_per_s = 100", "batches_per_s = 0", "`batches_per_s`"),
        ("cluster.toml", "batches_per_s = 100", "batches_per_s = 100000", "`batches_per_s`"),
        ("cluster.toml", "bytes_per_s = ", "bytes_per_s = 90000000000", "`bytes_per_s`"),
        ("cluster.toml", "unordered_bytes = ", "unordered_bytes = 9000", "`unordered_bytes`"),
        ("cluster.toml", "localhost:7503", "0.0.0.0:7503", "`peer` of validator 3"),
        ("cluster.toml", "localhost:7503", "localhost:7403", "validator 3 are one port"),
        ("cluster.toml", "id = 1", "id = 3", "`id` is 3"),
        ("cluster.toml", "localhost:7501", "localhost", "`peer` of validator 1"),
        ("cluster.toml", "http://localhost:7403", "localhost:7403", "`client` of validator 3"),
        ("cluster.toml", "window = ", "window = 9", "`window` must be"),
        ("cluster.toml", "signing_key = \"", "signing_key = \"00", "64 hex digits"),
    ];
    for (name, old, new, named) in mistakes {
        let refusal = Folder::new().edit(name, old, new).refusal();
        assert!(refusal.path.ends_with(name) && refusal.problem.contains(named), "{refusal}");
    }
}

#[test]
fn two_peers_at_one_address_are_refused() {
    let folder = Folder::new().edit("cluster.toml", "localhost:7503", "localhost:7501");
    let file =
        NodeFile::new(Listen { peers: ([0; 4], 1).into(), clients: ([127, 0, 0, 1], 2).into() });
    let first = deal(1, "localhost").create_node(ValidatorId(0), &folder.path("first"), &file);
    let refusal = Config::load(&first.unwrap()).err().expect("the configuration was accepted");
    assert!(refusal.problem.contains("validators 1 and 3 have the same `peer`"), "{refusal}");
}

#[test]
fn keys_of_another_cluster_are_refused() {
    let folder = Folder::new();
    deal(2, "localhost").write_cluster_file(&folder.path("cluster.toml")).unwrap();
    assert!(folder.refusal().problem.contains("not the keys of any validator"));
}

#[test]
fn a_key_file_that_others_can_read_is_refused() {
    let folder = Folder::new();
    for mode in [0o644, 0o604, 0o660] {
        fs::set_permissions(folder.path("node/node.key"), Permissions::from_mode(mode)).unwrap();
        assert!(folder.refusal().remedy.starts_with("chmod 600 "));
    }
}

#[test]
fn a_key_file_that_its_group_can_read_is_accepted() {
    let folder = Folder::new();
    for mode in [0o440, 0o640] {
        fs::set_permissions(folder.path("node/node.key"), Permissions::from_mode(mode)).unwrap();
        assert_eq!(folder.load().unwrap().me().seat(), Some(ValidatorId(2)));
    }
}

const FILES: [&str; 3] = ["node/node.toml", "cluster.toml", "node/node.key"];

fn utf_16(text: &str, bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(bytes).collect()
}

#[test]
fn files_as_windows_saves_them_give_the_same_configuration() {
    let folder = Folder::new().edit("node/node.toml", "\"data\"", "\"données\"");
    for name in FILES {
        let text = fs::read_to_string(folder.path(name)).unwrap();
        let text = format!("\u{feff}{}", text.replace('\n', "\r\n"));
        for saved in [utf_16(&text, u16::to_le_bytes), utf_16(&text, u16::to_be_bytes), text.into()]
        {
            fs::write(folder.path(name), saved).unwrap();
            let config = folder.load().unwrap();
            assert_eq!(
                (config.me().seat().unwrap(), config.data()),
                (ValidatorId(2), &*folder.path("node/données"))
            );
        }
    }
}

#[test]
fn a_file_in_an_unknown_encoding_is_refused_for_that() {
    for name in FILES {
        let folder = Folder::new();
        let text = fs::read_to_string(folder.path(name)).unwrap();
        for saved in [utf_16(&text, u16::to_le_bytes), [b"# caf\xe9\n", text.as_bytes()].concat()] {
            fs::write(folder.path(name), saved).unwrap();
            let refusal = folder.refusal();
            assert!(refusal.path.ends_with(name) && refusal.problem.contains("UTF-8"), "{refusal}");
        }
    }
}

#[test]
fn a_broken_key_file_is_not_quoted() {
    let folder = Folder::new().edit("node/node.key", "signing = \"", "signing = hush\"");
    let refusal = folder.refusal();
    assert!(refusal.path.ends_with("node.key") && !refusal.to_string().contains("hush"));
}

#[test]
fn the_proxy_of_a_bucket_may_have_a_password() {
    let archive =
        "[archive]\nbucket = 's3://logs'\noptions.proxy_url = 'http://me:hunter2@127.0.0.1:1'";
    assert!(Folder::new().edit("node/node.toml", "[archive]", archive).load().is_ok());
}

#[test]
fn no_refusal_quotes_a_secret() {
    let bucket = |rest: &str| {
        Folder::new().edit(
            "node/node.toml",
            "[archive]",
            &format!("[archive]\nbucket = 's3://logs'\n{rest}"),
        )
    };
    for slip in [
        "options = { region = 'a' secret_access_key = 'hunter2' }",
        "options = 'secret_access_key=hunter2'",
    ] {
        let refusal = bucket(slip).refusal().to_string();
        assert!(refusal.contains("column") && !refusal.contains("hunter2"), "{refusal}");
    }
    let refusal = bucket("options.endpoint = 'https://me:hunter2@127.0.0.1'").refusal().to_string();
    assert!(refusal.contains("password") && !refusal.contains("hunter2"), "{refusal}");
    let config = bucket("options.endpoint = 'https://hunter2@127.0.0.1'").load().unwrap();
    let disk = std::sync::Arc::new(tidelog_store::MemoryDisk::new(0));
    let refusal = config.archive(disk).err().expect("errors would quote that URL").to_string();
    assert!(refusal.contains("password") && !refusal.contains("hunter2"), "{refusal}");
}

#[test]
fn a_founding_that_was_killed_before_its_genesis_record_writes_that_when_it_is_repeated() {
    use tidelog_store::{FolderDisk, Store};
    let folder = Folder::new();
    let settings = folder.load().unwrap().store_settings();
    let disk = || std::sync::Arc::new(FolderDisk::open(folder.path("again/data")).unwrap());
    Store::create(disk(), &settings).unwrap();
    let file =
        NodeFile::new(Listen { peers: ([0; 4], 1).into(), clients: ([127, 0, 0, 1], 2).into() });
    deal(1, "localhost").create_node(ValidatorId(2), &folder.path("again"), &file).unwrap();
    assert_eq!(Store::peek_records(disk()).unwrap().len(), 1);
}
