//! A copy of a mirror's bucket gives reads, receipts and statements with every validator off (rule U9).

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use rustix::process::Signal;
use serde_json::Value;
use tidelog_core::Position;
use tokio::runtime::Runtime;

use super::charters::{draft, pass, rotate};
use crate::gateway::harness::{App, position, start};
use crate::harness::{Cluster, Process, get, until};
use crate::s3_server::{Objects, serve};

const PAYEES_KEYS: &str = "--view-keys=.tidelog/payer-1/view.keys";
const MIRROR: usize = 4;

/// A cluster whose first mirror has a bucket, as have its shards, and a gateway that pays payer-1.
struct Archived {
    cluster: Cluster,
    nodes: usize,
    /// The mirror, and then its shards.
    keepers: Vec<usize>,
    objects: Arc<Objects>,
    app: App,
    gateway: Option<Process>,
    answers: Vec<Value>,
    /// The slot of the last payment to anybody.
    last: u64,
    runtime: Runtime,
}

impl Archived {
    fn new(mirrors: usize, shards: usize) -> Self {
        let mut cluster = Cluster::created_with_shards(4, mirrors, shards);
        let (objects, first_shard) = (Arc::<Objects>::default(), 4 + mirrors);
        let served = objects.clone();
        let endpoint = serve(move |request| served.serve(request));
        let keepers = Vec::from_iter([MIRROR].into_iter().chain(first_shard..first_shard + shards));
        for node in &keepers {
            let table = format!(
                "[archive]\nbucket = 's3://logs/{node}'\noptions = {{ endpoint = '{endpoint}', \
                 allow_http = 'true', access_key_id = 'test', secret_access_key = 'test' }}"
            );
            cluster.edit(&cluster.config(*node), "[archive]", &table);
        }
        cluster.start_all();
        let ((gateway, app), runtime) = (start(&cluster, &[]), Runtime::new().unwrap());
        let (nodes, gateway) = (4 + mirrors * (1 + shards), Some(gateway));
        Self {
            cluster,
            nodes,
            keepers,
            objects,
            app,
            gateway,
            answers: Vec::new(),
            last: 0,
            runtime,
        }
    }

    /// Pays payer-1 so many times, and somebody else in between.
    fn pay(&mut self, times: usize) {
        for _ in 0..times {
            let key = format!("invoice-{}", self.answers.len());
            let pay = self.app.pay(&key, "?to=payer-1&topic=payer-1", &key);
            self.answers.push(self.runtime.block_on(pay));
            let key = format!("not-{key}");
            let other = self.runtime.block_on(self.app.pay(&key, "?topic=other", "other"));
            self.last = position(&other).slot.0;
        }
    }

    /// The flags of a statement from the first payment to just before the last.
    fn period(&self) -> [String; 3] {
        let time = |answer: &Value| {
            let receipt: tidelog_core::Receipt =
                serde_json::from_value(answer["receipt"].clone()).unwrap();
            receipt.slot_time().get().unwrap()
        };
        let (since, until) = (time(&self.answers[0]), time(self.answers.last().unwrap()));
        ["--topic=payer-1".into(), format!("--since={since}"), format!("--until={until}")]
    }

    /// Whether the packs of these `sections` at these `nodes` span every slot up to the last payment.
    fn has_all(&self, nodes: &[usize], sections: &[&str]) -> bool {
        let mut spans = Vec::new();
        for name in self.objects.all().into_keys() {
            let parts = Vec::from_iter(name.split(['/', '-']));
            if nodes.iter().any(|it| it.to_string() == parts[0]) && sections.contains(&parts[1]) {
                spans.push(parts[4].parse::<u64>().unwrap()..=parts[5].parse().unwrap());
            }
        }
        (0..=self.last).all(|slot| spans.iter().any(|it| it.contains(&slot)))
    }

    /// How many gaps the status of `node` names, once it has opened its stores.
    fn gaps(&self, node: usize) -> Option<u64> {
        let status: Value = serde_json::from_str(&self.cluster.get(node, "/v1/status").1).ok()?;
        let lacks_any = status["detail"].as_str()?.contains("its archive lacks");
        let slots = status["uncopied_slots"].as_u64()? + status["unproven_slots"].as_u64()?;
        (status["state"] == "mirroring" && status["archive_bytes"] != 0)
            .then_some(slots.max(lacks_any.into()))
    }

    fn until_the_mirror_has(&self, proofs: &[&str]) {
        until("the bucket has the log and its proofs", || {
            self.has_all(&[MIRROR], &["log"]) && self.has_all(&[MIRROR], proofs)
        });
    }

    /// The bucket once it has all payments, at a moment when the mirror's batches and proofs end alike.
    fn even_objects(&self, proofs: &[&str]) -> BTreeMap<String, Vec<u8>> {
        self.until_the_mirror_has(proofs);
        let mut objects = BTreeMap::new();
        until("the batches and the proofs end alike", || {
            objects = self.objects.all();
            let end = |sections: &[&str]| {
                let parts = objects.keys().map(|it| Vec::from_iter(it.split(['/', '-'])));
                parts.filter(|it| it[0] == "4" && sections.contains(&it[1])).map(|it| it[5]).max()
            };
            end(&["log"]) == end(proofs) && end(&["unattested"]) <= end(proofs)
        });
        objects
    }

    /// Copies the bucket into the folder `copy`.
    fn copy(&self) {
        self.copy_objects(self.objects.all());
    }

    fn copy_objects(&self, objects: BTreeMap<String, Vec<u8>>) {
        for (name, bytes) in objects {
            let path = self.cluster.path("copy").join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }

    /// Ends every process, and leaves nothing of them but a copy of the bucket.
    fn switch_off(&mut self) {
        self.gateway = None;
        self.copy_objects(self.even_objects(&["proofs"]));
        self.wipe_out();
    }

    fn wipe_out(&mut self) {
        (0..self.nodes).for_each(|node| self.cluster.kill(node));
        (0..self.nodes).for_each(|node| fs::remove_dir_all(self.cluster.data(node)).unwrap());
        self.forget_handovers();
    }

    /// Removes the proofs that the commands have stored.
    fn forget_handovers(&self) {
        drop(fs::remove_dir_all(self.cluster.path("state")));
    }

    /// Serves the copies of the archives of these `nodes`.
    fn serve(&self, nodes: &[usize]) -> Offline<'_> {
        let port = self.cluster.spare_port() + 2;
        let listen = format!("--listen=127.0.0.1:{port}");
        let mut command = self.cluster.command(&["mirror", "--offline", &listen]);
        command.args(nodes.iter().map(|node| format!("--archive=copy/{node}")));
        let mirror = Process(command.spawn().unwrap());
        until("the offline mirror answers", || get(port, "/").0 != 0);
        Offline {
            cluster: &self.cluster,
            via: format!("--via=http://127.0.0.1:{port}"),
            _mirror: mirror,
        }
    }

    /// Requires the payee's read, each receipt and a statement of `offline`, and that they verify.
    fn assert_proves_all(&self, offline: &Offline) {
        let paid = Vec::from_iter(self.answers.iter().map(position));
        assert_eq!(payments_in(&offline.ok(&["read", "--topic=payer-1", PAYEES_KEYS])), paid);
        for (number, position) in paid.iter().enumerate() {
            let receipt = offline.ok(&["receipt", &position.to_string(), PAYEES_KEYS]);
            let verdict = self.cluster.piped(&["verify", "-"], receipt.as_bytes());
            assert!(verdict.contains(&format!("invoice-{number}")), "{verdict}");
        }
        let period = self.period();
        let period = period.each_ref().map(String::as_str);
        let read = offline.ok(&[&["read", PAYEES_KEYS], &period[..]].concat());
        assert_eq!(payments_in(&read), paid[..paid.len() - 1]);
        let statement = offline.ok(&[&["statement", PAYEES_KEYS], &period[..]].concat());
        let verdict = self.cluster.piped(&["verify", "-"], statement.as_bytes());
        assert_eq!(payments_in(&verdict), paid[..paid.len() - 1], "{verdict}");
    }
}

/// The positions of the lines that show one of the payments in the clear.
fn payments_in(output: &str) -> Vec<Position> {
    let position = |line: &str| line.split([' ', '@']).find_map(|word| word.parse().ok());
    output.lines().filter(|line| line.contains("invoice-")).filter_map(position).collect()
}

struct Offline<'a> {
    cluster: &'a Cluster,
    via: String,
    _mirror: Process,
}

impl Offline<'_> {
    fn ok(&self, args: &[&str]) -> String {
        self.cluster.ok(&[args, &["--offline", &self.via]].concat())
    }

    fn refusal(&self, args: &[&str]) -> String {
        self.cluster.refusal(&[args, &["--offline", &self.via]].concat())
    }
}

fn names_and_times(folder: &Path) -> Vec<(String, std::time::SystemTime)> {
    let mut found =
        vec![(folder.display().to_string(), folder.metadata().unwrap().modified().unwrap())];
    found.extend(
        fs::read_dir(folder)
            .into_iter()
            .flatten()
            .flat_map(|it| names_and_times(&it.unwrap().path())),
    );
    found.sort();
    found
}

#[test]
fn a_copied_bucket_proves_sealed_payments_of_two_epochs_with_every_validator_off() {
    let mut archived = Archived::new(3, 0);
    let founders_file = fs::read(archived.cluster.path(".tidelog/cluster.toml")).unwrap();
    archived.pay(5);
    archived.until_the_mirror_has(&["proofs"]);
    rotate(&archived.cluster, 0);
    archived.pay(5);
    let plain = archived.cluster.submit(1, "plain bytes");
    archived.pay(1);
    archived.until_the_mirror_has(&["proofs"]);
    archived.switch_off();
    fs::write(archived.cluster.path(".tidelog/cluster.toml"), founders_file).unwrap();

    let (before, offline) =
        (names_and_times(&archived.cluster.path("copy")), archived.serve(&[MIRROR]));
    archived.assert_proves_all(&offline);
    assert!(offline.ok(&["read"]).lines().any(|line| line == plain));
    let said = archived.cluster.run(&["read", "--offline", &offline.via], b"").stderr;
    assert!(String::from_utf8_lossy(&said).contains("The log may be longer"));
    let beyond =
        offline.refusal(&["statement", "--topic=a", "--since=2020-01-01", "--until=2090-01-01"]);
    assert!(beyond.contains("all that this archive has"), "{beyond}");
    let online = archived.cluster.refusal(&["read", &offline.via]);
    assert!(online.contains("--offline"), "{online}");
    assert_eq!(names_and_times(&archived.cluster.path("copy")), before);
}

#[test]
fn an_offline_statement_across_the_first_handover_verifies_with_a_file_that_lists_no_mirror() {
    let mut archived = Archived::new(1, 0);
    let founders_file = fs::read(archived.cluster.path(".tidelog/cluster.toml")).unwrap();
    fs::write(archived.cluster.path("bare.toml"), founders_file).unwrap();
    archived.cluster.ok(&["found", "set-mirrors", "bare.toml", "--agree=0", "--remove=mirror-4"]);
    archived.pay(2);
    archived.until_the_mirror_has(&["proofs"]);
    rotate(&archived.cluster, 0);
    archived.pay(2);
    archived.until_the_mirror_has(&["proofs"]);
    archived.switch_off();

    let (offline, period) = (archived.serve(&[MIRROR]), archived.period());
    let period = period.each_ref().map(String::as_str);
    let statement = offline.ok(&[&["statement", PAYEES_KEYS], &period[..]].concat());
    archived.cluster.piped(&["verify", "-"], statement.as_bytes());
    archived.forget_handovers();
    let verdict =
        archived.cluster.piped(&["verify", "--cluster=bare.toml", "-"], statement.as_bytes());
    assert_eq!(payments_in(&verdict).len(), 3, "{verdict}");

    let rest = Vec::from_iter(statement.lines().filter(|it| !it.starts_with("{\"handover")));
    fs::write(archived.cluster.path("rest"), rest.join("\n")).unwrap();
    archived.forget_handovers();
    let doubt = archived.cluster.refusal(&["verify", "--cluster=bare.toml", "rest"]);
    assert!(doubt.contains("cannot be judged"), "{doubt}");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_bare_file_verifies_an_offline_statement_across_a_first_charter_that_removes_a_mirror() {
    verify_with_a_bare_file_across("--remove-mirror=mirror-5");
}

#[test]
#[should_panic(expected = "known issue")]
fn a_bare_file_verifies_an_offline_statement_across_a_first_charter_that_raises_agree() {
    verify_with_a_bare_file_across("--agree=3");
}

/// Two of three mirrors attest in epoch 0, and a first charter with this `change` ends it.
fn verify_with_a_bare_file_across(change: &str) {
    let mut archived = Archived::new(3, 0);
    fs::copy(archived.cluster.path(".tidelog/cluster.toml"), archived.cluster.path("bare.toml"))
        .unwrap();
    let removals = ["--remove=mirror-4", "--remove=mirror-5", "--remove=mirror-6"];
    archived
        .cluster
        .ok(&[&["found", "set-mirrors", "bare.toml", "--agree=0"], &removals[..]].concat());
    archived.cluster.kill(6);
    archived.pay(2);
    archived.until_the_mirror_has(&["proofs"]);
    draft(&archived.cluster, &[change]);
    pass(&archived.cluster);
    archived.cluster.start(6);
    archived.pay(2);
    archived.switch_off();

    let (offline, period) = (archived.serve(&[MIRROR]), archived.period());
    let period = period.each_ref().map(String::as_str);
    let statement = offline.ok(&[&["statement", PAYEES_KEYS], &period[..]].concat());
    fs::write(archived.cluster.path("statement"), statement).unwrap();
    let verify = ["verify", "--cluster=bare.toml", "statement"];
    archived.forget_handovers();
    let verdict = archived.cluster.ok(&["verify", "statement", "--accept-retired-keys"]);
    assert_eq!(payments_in(&verdict).len(), 3, "{verdict}");
    archived.forget_handovers();
    let doubt = archived.cluster.run(&[&verify[..], &["--accept-retired-keys"]].concat(), b"");
    let said = String::from_utf8_lossy(&doubt.stderr);
    assert!(doubt.status.success() || said.contains("cannot be judged"), "{said}");
    assert!(doubt.status.success(), "known issue: {said}");
}

#[test]
fn one_bucket_gives_a_statement_of_the_time_before_the_founders_raised_agree() {
    let mut archived = Archived::new(3, 0);
    archived.cluster.kill(6);
    archived.pay(2);
    archived.until_the_mirror_has(&["proofs"]);
    archived.cluster.ok(&["found", "set-mirrors", ".tidelog/cluster.toml", "--agree=3"]);
    (0..6).for_each(|node| archived.cluster.kill(node));
    archived.cluster.start_all();
    archived.pay(2);
    archived.until_the_mirror_has(&["proofs"]);
    until("the bucket has no gap", || archived.gaps(MIRROR) == Some(0));
    archived.switch_off();

    let (offline, period) = (archived.serve(&[MIRROR]), archived.period());
    let period = period.each_ref().map(String::as_str);
    let statement = [&["statement", PAYEES_KEYS, "--offline", &offline.via], &period[..]].concat();
    archived.cluster.ok(&[&statement[..], &["--signers=mirror-4", "--agree=1"]].concat());
    let verdict =
        archived.cluster.piped(&["verify", "-"], archived.cluster.ok(&statement).as_bytes());
    assert_eq!(payments_in(&verdict).len(), 3, "{verdict}");
}

#[test]
fn every_section_of_a_bucket_fails_fsck_when_harmed_and_is_whole_again_once_no_gap_is_shown() {
    let mut archived = Archived::new(1, 1);
    archived.pay(2);
    rotate(&archived.cluster, 0);
    archived.pay(2);
    let (keepers, last) = (archived.keepers.clone(), archived.last);
    let fsck = |archived: &Archived, node| {
        archived.cluster.run(&["fsck", "--config", &archived.cluster.config(node)], b"")
    };
    archived.until_the_mirror_has(&["proofs"]);
    until("the shard has copied the payments", || {
        let ends = archived.objects.all().into_keys().filter(|it| it.starts_with("5/log/"));
        ends.filter_map(|it| it.split('-').nth(1)?.parse().ok()).max() >= Some(last)
    });
    let sections = [(MIRROR, "log"), (MIRROR, "proofs"), (MIRROR, "handovers"), (5, "log")];
    for (is_kept, (node, section)) in [true, false].map(|one| sections.map(|it| (one, it))).concat()
    {
        archived.cluster.terminate(node);
        let mut objects = archived.objects.all().into_iter();
        let prefix = format!("{node}/{section}/");
        let mut first = objects.find(|it| it.0.starts_with(&prefix)).expect(section);
        *first.1.last_mut().unwrap() ^= 1;
        archived.objects.set(&first.0, is_kept.then_some(first.1));
        let check = fsck(&archived, node);
        let said = String::from_utf8_lossy(&check.stderr);
        assert!(
            said.contains("lacks data") || said.contains("damaged data"),
            "{}: {check:?}",
            first.0
        );
        archived
            .cluster
            .run(&["fsck", "--rebuild", "--config", &archived.cluster.config(node)], b"");
        archived.cluster.start(node);
        until("its bucket has no gap", || archived.gaps(node) == Some(0));
    }
    for node in &keepers {
        until("a check passes", || {
            until("its bucket has no gap", || archived.gaps(*node) == Some(0));
            archived.cluster.terminate(*node);
            let check = fsck(&archived, *node);
            // The node may have listed a block of the last seconds since.
            let is_listed = String::from_utf8_lossy(&check.stderr).contains("has gaps");
            assert!(check.status.success() || is_listed, "{check:?}");
            archived.cluster.start(*node);
            check.status.success()
        });
    }
    archived.switch_off();
    let offline = archived.serve(&keepers);
    let period = archived.period();
    let statement =
        [&["statement", PAYEES_KEYS], &period.each_ref().map(String::as_str)[..]].concat();
    let verdict = archived.cluster.piped(&["verify", "-"], offline.ok(&statement).as_bytes());
    assert_eq!(payments_in(&verdict).len(), 3, "{verdict}");
    let read = offline.ok(&["read", PAYEES_KEYS, "--until", &period[2]["--until=".len()..]]);
    assert_eq!(payments_in(&read).len(), 3, "{read}");
}

#[test]
fn a_read_fails_on_any_pack_that_a_copy_lacks_and_passes_once_the_copy_is_finished() {
    let mut archived = Archived::new(1, 0);
    for _ in 0..2 {
        archived.pay(2);
        archived.until_the_mirror_has(&["proofs"]);
    }
    let last = archived.last;
    let is_idle =
        |pack: &str| pack.split(['/', '-']).rev().nth(2).unwrap().parse::<u64>().unwrap() > last;
    until("a pack of each kind has only the empty slots of an idle log", || {
        let names = archived.objects.all();
        let has = |section| names.keys().any(|it| it.starts_with(section) && is_idle(it));
        has("4/log/") && has("4/proofs/")
    });
    archived.switch_off();
    let offline = archived.serve(&[MIRROR]);
    let read = |from: &str| {
        let words = ["read", "--sealed", "--from", from, "--offline", &offline.via];
        let done = archived.cluster.run(&words, b"");
        let [out, said] = [done.stdout, done.stderr].map(|it| String::from_utf8(it).unwrap());
        let end = said.split([' ', '.']).find(|it| it.parse::<u64>().is_ok());
        done.status.success().then(|| (out.lines().count(), end.unwrap().to_owned()))
    };
    let (whole, mut failures) = (read("0").unwrap(), 0);
    assert_eq!(whole.0, 8);
    let packs = ["log", "proofs"].map(|it| format!("copy/4/{it}/000000/000"));
    let packs = packs.iter().flat_map(|it| fs::read_dir(archived.cluster.path(it)).unwrap());
    for pack in Vec::from_iter(packs.map(|it| it.unwrap().path())) {
        let bytes = fs::read(&pack).unwrap();
        fs::remove_file(&pack).unwrap();
        let without = read("0");
        assert!(without.is_some() || !is_idle(pack.to_str().unwrap()), "{pack:?}");
        if let Some((_, end)) = &without {
            assert_eq!(read(end), Some((0, end.clone())), "{pack:?}");
        }
        fs::write(&pack, &bytes[..bytes.len() / 8]).unwrap();
        for outcome in [without, read("0")] {
            assert!(outcome.as_ref().is_none_or(|it| it.0 == 8), "{pack:?}: {outcome:?}");
            failures += usize::from(outcome.is_none());
        }
        fs::write(&pack, bytes).unwrap();
        assert_eq!(read("0").as_ref(), Some(&whole), "{pack:?}");
    }
    assert!(failures >= 4, "{failures}");
}

#[test]
fn a_mirror_with_shards_proves_its_log_with_their_buckets_and_never_skips_one_that_is_missing() {
    let mut archived = Archived::new(1, 2);
    archived.pay(10);
    archived.until_the_mirror_has(&["proofs"]);
    let last = position(archived.answers.last().unwrap()).to_string();
    until("every shard has uploaded a pack of slots", || {
        let names = archived.objects.all();
        let has_pack = |node| names.keys().any(|it| it.starts_with(&format!("{node}/log/")));
        archived.keepers.iter().all(has_pack)
    });
    archived.gateway = None;
    until("the shards have copied their slots", || {
        archived.copy();
        let offline = archived.serve(&archived.keepers);
        let read = archived.cluster.run(&["read", "--sealed", "--offline", &offline.via], b"");
        read.status.success() && String::from_utf8_lossy(&read.stdout).contains(&last)
    });
    archived.wipe_out();
    archived.assert_proves_all(&archived.serve(&archived.keepers));

    let (alone, period) = (archived.serve(&[MIRROR]), archived.period());
    let statement =
        [&["statement", PAYEES_KEYS], &period.each_ref().map(String::as_str)[..]].concat();
    for args in [&statement[..], &["read", "--topic=payer-1", PAYEES_KEYS], &["receipt", &last]] {
        assert!(alone.refusal(args).contains("the mirror's shards"), "{args:?}");
    }
}

#[test]
fn blocks_that_a_mirror_has_missed_or_that_too_few_had_attested_to_are_proven_later() {
    let mut archived = Archived::new(3, 0);
    (4..7).for_each(|mirror| archived.cluster.kill(mirror));
    archived.pay(80);
    archived.cluster.start(MIRROR);
    archived.pay(2);
    archived.copy_objects(archived.even_objects(&["proofs", "unattested"]));
    let (offline, period) = (archived.serve(&[MIRROR]), archived.period());
    let statement =
        [&["statement", PAYEES_KEYS], &period.each_ref().map(String::as_str)[..]].concat();
    assert!(offline.refusal(&statement).contains("too few of the signers attest"));
    assert_eq!(payments_in(&offline.ok(&["read", PAYEES_KEYS])).len(), 82);
    drop(offline);

    archived.cluster.start(5);
    archived.until_the_mirror_has(&["proofs"]);
    archived.switch_off();
    let offline = archived.serve(&[MIRROR]);
    let verdict = archived.cluster.piped(&["verify", "-"], offline.ok(&statement).as_bytes());
    assert_eq!(payments_in(&verdict).len(), 81);
}

#[test]
fn missed_blocks_are_proven_while_another_mirror_is_silent() {
    let mut archived = Archived::new(3, 0);
    archived.cluster.kill(MIRROR);
    archived.pay(130);
    archived.cluster.signal(6, Signal::STOP);
    archived.cluster.start(MIRROR);
    let mut others = 0;
    until("the bucket has their proofs", || {
        // New blocks keep the mirror waiting for the silent one.
        others += 1;
        archived.cluster.submit(0, &format!("other {others}"));
        archived.has_all(&[MIRROR], &["proofs"])
    });
}

/// With the other mirrors down, no block can be proven, so the count cannot fall to nothing meanwhile.
#[test]
fn a_mirrors_status_says_how_many_slots_still_lack_their_proofs() {
    let mut archived = Archived::new(3, 0);
    (5..7).for_each(|mirror| archived.cluster.kill(mirror));
    archived.pay(1);
    archived.until_the_mirror_has(&["proofs", "unattested"]);
    let unproven =
        || super::json(&archived.cluster, MIRROR, "/v1/status").1["unproven_slots"].as_u64();
    until("its status counts them", || unproven() > Some(0));
    assert!(archived.cluster.detail(MIRROR).contains("its archive lacks"));
    assert!(archived.cluster.has_metric(MIRROR, "tidelog_alarm 1"));

    archived.cluster.terminate(MIRROR);
    let refusal = archived.cluster.refusal(&["fsck", "--config", &archived.cluster.config(MIRROR)]);
    assert!(refusal.contains("has gaps"), "{refusal}");
    assert!(!archived.cluster.data(MIRROR).join("fsck-has-failed").exists());
}

#[test]
fn an_archive_whose_proofs_or_batches_are_of_another_log_gives_no_entry_receipt_or_statement() {
    let [mut ours, mut theirs] = [(), ()].map(|()| Archived::new(1, 0));
    ours.pay(3);
    theirs.pay(3);
    let forged_end = position(&theirs.answers[2]);
    while position(ours.answers.last().unwrap()) < forged_end {
        ours.pay(1);
    }
    for archived in [&mut ours, &mut theirs] {
        archived.until_the_mirror_has(&["proofs"]);
        archived.switch_off();
    }
    let forged = theirs.cluster.path("copy/4");
    let archive = format!("--archive={}", forged.display());
    assert!(ours.cluster.refusal(&["mirror", "--offline", &archive]).contains("is the archive of"));

    // A forger needs no key to give every pack its checksums, and the folder the right owner.
    // Empty batches are the same in both logs, so each try is about payments that its proofs name.
    let tries = [("log", &ours, "no sound batch"), ("proofs", &theirs, "does not verify")];
    for (section, proven, reason) in tries {
        let (paid, period) = (position(&proven.answers[0]).to_string(), proven.period());
        let own = ours.cluster.path("copy/4").join(section);
        fs::remove_dir_all(&own).unwrap();
        fs::rename(forged.join(section), own).unwrap();
        let offline = ours.serve(&[MIRROR]);
        let read = ours.cluster.run(&["read", "--offline", &offline.via], b"");
        assert!(!read.status.success() && read.stdout.is_empty(), "{read:?}");
        let refusal = offline.refusal(&["receipt", &paid]);
        assert!(refusal.contains(reason), "{refusal}");
        offline.refusal(
            &[&["statement", PAYEES_KEYS], &period.each_ref().map(String::as_str)[..]].concat(),
        );
    }
}

#[test]
fn what_retired_keys_could_have_forged_is_read_only_at_the_users_wish() {
    let mut archived = Archived::new(1, 0);
    archived.pay(2);
    archived.until_the_mirror_has(&["proofs"]);
    [0, 1].into_iter().for_each(|node| rotate(&archived.cluster, node));
    archived.pay(1);
    archived.until_the_mirror_has(&["proofs"]);
    archived.switch_off();
    let (offline, period) = (archived.serve(&[MIRROR]), archived.period());
    let (period, first) = (period.each_ref().map(String::as_str), position(&archived.answers[0]));
    for args in
        [&["read"][..], &["receipt", &first.to_string()], &[&["statement"], &period[..]].concat()]
    {
        let args = [args, &[PAYEES_KEYS]].concat();
        assert!(offline.refusal(&args).contains("--accept-retired-keys"), "{args:?}");
        assert_ne!(offline.ok(&[&args[..], &["--accept-retired-keys"]].concat()), "");
    }
}
