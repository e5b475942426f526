//! The archive: down, full, all that is left of a validator, and behind a real S3 server.

use std::{
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::{Child, Command, Stdio},
    sync::Arc,
    thread,
    time::Duration,
};

use tidelog_core::Slot;
use tidelog_store::{
    Archive, BucketArchive, Disk, Found, Held, MemoryDisk, Retention, Settings, Store, fsck,
};
use tracing::{Dispatch, subscriber::NoSubscriber};

use crate::{
    history::{History, settings},
    machine::{Machine, tidy},
    whole_log::{BUDGET, thinned},
    workload::Workload,
};

#[test]
fn an_archive_that_outlives_the_disk_serves_at_once() {
    let (machine, history) = thinned(Retention::Thin);
    let empty = Arc::new(MemoryDisk::new(0));
    let (store, found) = Store::open(empty, machine.archive, machine.settings).unwrap();
    assert_eq!(found, Found::Empty);
    let batch = &history.slots[0];
    assert_eq!(store.chunk(&batch.header, Slot(0)).unwrap().as_ref(), Some(&batch.chunk));
}

#[test]
fn a_dead_archive_is_asked_once_raises_the_alarm_and_is_not_taken_for_damage() {
    let (machine, history) = thinned(Retention::Whole);
    // While a process has only one subscriber, a line that another test's thread logs first is turned off for good.
    let _second = Dispatch::new(NoSubscriber::new());
    let log = tempfile::NamedTempFile::new().unwrap();
    let logger = tracing_subscriber::fmt().with_writer(log.reopen().unwrap());
    let _logging = tracing::subscriber::set_default(logger.finish());
    machine.archive.set_down(true);
    let calls = machine.archive.calls();
    let store = machine.open();
    for slot in 0..10 {
        assert_eq!(
            store.log().read(Slot(slot)).unwrap(),
            Some(Held::Thinned(history.entry(slot).leaf))
        );
    }
    assert_eq!(machine.archive.calls(), calls + 1);
    assert_eq!(store.log().first_damaged(), None);
    for _ in 0..200 {
        tidy(&store).unwrap();
        store.log().read(Slot(0)).unwrap();
        assert!(store.health().archive_alarm.is_some());
    }

    machine.archive.set_down(false);
    tidy(&store).unwrap();
    assert_eq!(store.health().archive_alarm, None);
    assert_eq!(store.log().read(Slot(0)).unwrap(), Some(Held::Whole(history.entry(0))));
    let log = std::fs::read_to_string(log).unwrap();
    let [alarm, all_clear] = log.lines().collect::<Vec<_>>()[..] else { panic!("{log}") };
    assert!(alarm.contains("ERROR") && all_clear.ends_with("can be read again"), "{log}");
}

#[test]
fn a_full_archive_pauses_retrieval_and_loses_nothing() {
    let machine = Machine::new(Settings { log_budget: Some(BUDGET), ..settings() });
    let (store, history) = (machine.open(), History::of(50, 1000));
    machine.archive.set_full(true);
    while store.log().has_room() {
        store.log().append(&[history.entry(store.log().len().0)]).unwrap();
        tidy(&store).unwrap();
    }
    assert!(store.health().archive_alarm.unwrap().ends_with("quota exceeded"));
    assert_eq!(store.log().read(Slot(0)).unwrap(), Some(Held::Whole(history.entry(0))));

    machine.archive.set_full(false);
    tidy(&store).unwrap();
    assert!(store.log().has_room() && store.health().archive_alarm.is_none());
}

#[test]
fn a_deleted_pack_makes_its_slots_damaged() {
    let (machine, _) = thinned(Retention::Thin);
    machine.disk.remove(&machine.files_in("archive/log")[0]).unwrap();
    assert_eq!(machine.open().log().read(Slot(0)).unwrap(), Some(Held::Damaged));
}

#[test]
fn a_mistake_in_the_bucket_settings_is_refused_at_once() {
    let refusal = |url, options: &[_]| {
        BucketArchive::with_variables(url, [], options.to_vec()).err().unwrap()
    };
    assert!(refusal("tidelog/node-1", &[]).to_string().ends_with("write s3://BUCKET/PREFIX"));
    assert!(refusal("s3://tidelog", &[("endpiont", "x")]).to_string().contains("endpiont"));
}

#[test]
#[ignore = "needs the Python package moto: run checks/all"]
fn a_whole_life_is_archived_in_s3_and_a_dead_server_raises_the_alarm() {
    let server = Moto::start();
    let options = [
        ("endpoint", &*format!("http://{}", server.address)),
        ("allow_http", "true"),
        ("access_key_id", "test"),
        ("secret_access_key", "test"),
    ];
    let bucket =
        Arc::new(BucketArchive::with_variables("s3://tidelog/validators/2", [], options).unwrap());
    let (workload, Machine { disk, settings, .. }) =
        (Workload::new(), Machine::new(Workload::settings()));
    let open = || Store::open(disk.clone(), bucket.clone(), settings).unwrap().0;

    assert_eq!(workload.run(&open(), 0), workload.len());
    workload.assert_kept(&open(), workload.len());
    let inspection = fsck(disk.clone(), bucket.clone(), settings, |_, _| ()).unwrap();
    assert!(inspection.is_clean() && inspection.thinned_slots > 0, "{inspection:?}");
    assert_eq!(bucket.list("").unwrap(), ["catalogue", "log", "owner", "spilled"]);
    assert_eq!(bucket.get("missing").unwrap(), None);

    drop(server);
    let store = open();
    assert!(store.chunk(&workload.history.slots[0].header, Slot(0)).is_err());
    assert!(store.health().archive_alarm.is_some());
    assert!(fsck(disk, bucket, settings, |_, _| ()).is_err());
}

/// An S3 server with an empty bucket `tidelog`.
struct Moto {
    process: Child,
    address: String,
    _claim: TcpListener,
}

impl Moto {
    fn start() -> Self {
        let (claim, port) = crate::port_claims::claim_ports();
        let mut server = Command::new("python3");
        server.args(["-m", "moto.server", "-H", "127.0.0.1", "-p", &port.to_string()]);
        let process = server.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        let mut moto = Self { process, address: format!("127.0.0.1:{port}"), _claim: claim };
        let mut stream = loop {
            assert_eq!(moto.process.try_wait().unwrap(), None, "moto did not start");
            match TcpStream::connect(&moto.address) {
                Ok(stream) => break stream,
                Err(_) => thread::sleep(Duration::from_millis(50)),
            }
        };
        let request = format!("PUT /tidelog HTTP/1.0\r\nHost: {}\r\n\r\n", moto.address);
        stream.write_all(request.as_bytes()).unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).unwrap();
        assert!(answer.contains(" 200 "), "{answer}");
        moto
    }
}

impl Drop for Moto {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}
