//! `docs/runbooks/disk-full.md`: setting a budget, and moving the archive to a bucket.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, symlink};
use std::process::{Command, Stdio};

use super::{says, until_the_cue};
use crate::harness::{Cluster, Process, until};
use crate::manual::Page;
use crate::small_disk::SmallDisk;
use crate::storage::{caught_up_log, config, cramped, load};

const DISK_FULL: Page = Page("runbooks/disk-full.md");

/// What `aws s3 sync FOLDER s3://tidelog/PREFIX` does, with the library that the S3 server brings along.
const SYNC: &str = r#"
import boto3, pathlib, sys
endpoint, folder, prefix = sys.argv[1:]
s3 = boto3.client("s3", "us-east-1", endpoint_url=endpoint, aws_access_key_id="test", aws_secret_access_key="test")
s3.create_bucket(Bucket="tidelog")
for path in filter(pathlib.Path.is_file, pathlib.Path(folder).rglob("*")):
    s3.put_object(Bucket="tidelog", Key=f"{prefix}/{path.relative_to(folder)}", Body=path.read_bytes())
"#;

/// The same for `aws s3 sync s3://tidelog/3 s3://another/3`. It then empties the first bucket.
const MOVE: &str = r#"
import boto3, sys
s3 = boto3.resource("s3", "us-east-1", endpoint_url=sys.argv[1], aws_access_key_id="test", aws_secret_access_key="test")
new = s3.create_bucket(Bucket="another")
for old in list(s3.Bucket("tidelog").objects.all()):
    new.copy({"Bucket": "tidelog", "Key": old.key}, old.key)
    old.delete()
"#;

#[test]
#[ignore = "needs root and mount, for a small disk"]
fn a_budget_gets_a_validator_out_of_a_disk_with_no_room_at_all() {
    gets_out_of_a_full_disk(|_| {});
}

#[test]
#[ignore = "needs root and mount, for a small disk"]
fn so_it_does_without_a_reserve_if_its_archive_is_elsewhere() {
    gets_out_of_a_full_disk(|cluster| {
        let (data, archive) = (cluster.data(3), cluster.path("archive"));
        fs::remove_file(data.join("reserve")).unwrap();
        fs::create_dir(&archive).unwrap();
        fs::remove_dir_all(data.join("archive")).ok();
        symlink(archive, data.join("archive")).unwrap();
    });
}

#[test]
#[ignore = "needs root and mount, for a small disk"]
fn fsck_checks_a_disk_that_has_no_room_for_its_note() {
    let cluster = Cluster::created(4);
    let disk = cluster.path("small");
    let mounted = SmallDisk::at(&disk, 20);
    assert!(Command::new("mv").args([&cluster.data(3), &disk]).status().unwrap().success());
    symlink(disk.join("data"), cluster.data(3)).unwrap();
    mounted.fill_with_empty_files();

    says(DISK_FULL, "`tidelog fsck --config node.toml`, and keep what it prints");
    let check = cluster.run(&["fsck", "--config", &config(3)], b"");
    let said = String::from_utf8(check.stderr).unwrap();
    assert!(check.status.success(), "{said}");
    says(said, "the next start would not know what this check finds");
}

/// `while_stopped` may change the data folder of validator 3, whose disk is then filled again.
fn gets_out_of_a_full_disk(while_stopped: impl FnOnce(&Cluster)) {
    let mut cluster = Cluster::created(4);
    let disk = cluster.path("small");
    let _mounted = SmallDisk::at(&disk, 200);
    assert!(Command::new("mv").args([&cluster.data(3), &disk]).status().unwrap().success());
    symlink(disk.join("data"), cluster.data(3)).unwrap();
    cluster.start_all();
    load(&cluster, 20);
    caught_up_log(&cluster, 3);
    until("its reserve has grown with its log of 20 MB", || {
        disk.join("data/reserve").metadata().unwrap().blocks() * 512 >= 20_000_000
    });
    let fill = || {
        let mut filler = File::options().create(true).append(true).open(disk.join("filler"));
        io::copy(&mut io::repeat(1), filler.as_mut().unwrap()).unwrap_err();
    };
    fill();
    let mut saved = 200;
    until("it says why it has halted", || {
        saved += 1;
        cluster.submit(0, &format!("pay {saved}"));
        cluster.detail(3).contains("make room on the disk")
    });

    says(DISK_FULL, "Never delete files in the data folder to make room. Set `whole_log_mb`");
    assert!(cluster.terminate(3).success());
    while_stopped(&cluster);
    fill();
    cluster.edit(&config(3), "[limits]", "[limits]\nwhole_log_mb = 16");
    cluster.start(3);
    until_the_cue(&cluster, 3);
    cluster.kill(2);
    cluster.submit(3, "needs its vote");
    assert_eq!(caught_up_log(&cluster, 3).len(), saved + 1);
}

#[test]
#[ignore = "needs the Python package moto: run checks/all"]
fn an_archive_is_moved_to_a_bucket_and_on_to_another_and_nothing_has_to_be_restored() {
    let mut cluster = cramped();
    let port = cluster.spare_port().to_string();
    let mut server = Command::new("python3");
    server.args(["-m", "moto.server", "-H", "127.0.0.1", "-p", &port]);
    let _server = Process(server.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap());
    cluster.start_all();
    load(&cluster, 20);
    let (log, archive) = (caught_up_log(&cluster, 3), cluster.data(3).join("archive"));
    until("it has thinned", || !cluster.data(3).join("log/0000000000").exists());
    until("the bucket answers", || {
        std::net::TcpStream::connect(format!("127.0.0.1:{port}")).is_ok()
    });

    says(DISK_FULL, "1. Stop the validator, and choose an empty prefix");
    assert!(cluster.terminate(3).success());
    says(DISK_FULL, "copy it there: `aws s3 sync data/archive s3://BUCKET/PREFIX`.");
    let (endpoint, mut sync) = (format!("http://127.0.0.1:{port}"), Command::new("python3"));
    assert!(sync.args(["-c", SYNC, &endpoint]).arg(&archive).arg("3").status().unwrap().success());
    says(DISK_FULL, r#"set `bucket = "s3://BUCKET/PREFIX"` under `[archive]`."#);
    let bucket = format!(
        "[archive]\nbucket = 's3://tidelog/mistyped'\noptions = {{ endpoint = '{endpoint}', \
         allow_http = 'true', access_key_id = 'test', secret_access_key = 'test' }}"
    );
    cluster.edit(&config(3), "[archive]", &bucket);
    says(DISK_FULL, "Run `tidelog fsck --config node.toml`, which now reads the bucket.");
    let fsck = ["fsck", "--config", &config(3)];
    assert!(String::from_utf8_lossy(&cluster.run(&fsck, b"").stdout).contains("DAMAGED slots"));
    cluster.edit(&config(3), "mistyped", "3");
    assert!(!cluster.ok(&fsck).contains("DAMAGED"));
    says(DISK_FULL, "delete `data/archive`, and start the validator.");
    fs::remove_dir_all(archive).unwrap();
    assert_nothing_is_restored(&mut cluster, &log);

    says(DISK_FULL, "take the same steps with `aws s3 sync s3://OLD/PREFIX s3://NEW/PREFIX`.");
    assert!(cluster.terminate(3).success());
    assert!(Command::new("python3").args(["-c", MOVE, &endpoint]).status().unwrap().success());
    cluster.edit(&config(3), "s3://tidelog/", "s3://another/");
    assert!(!cluster.ok(&fsck).contains("DAMAGED"));
    assert_nothing_is_restored(&mut cluster, &log);
}

/// Starts validator 3, at first with no peer to restore anything from.
fn assert_nothing_is_restored(cluster: &mut Cluster, log: &[String]) {
    (0..3).for_each(|node| cluster.kill(node));
    cluster.start(3);
    until("it has found all in the bucket", || {
        let status = cluster.status(3);
        status["retrieved"].as_u64() > Some(0) && status["unrestored_slots"] == 0
    });
    until("it knows the size of its archive", || {
        cluster.status(3)["archive_bytes"].as_u64() > Some(0)
    });
    (0..2).for_each(|node| cluster.start(node));
    until_the_cue(cluster, 3);
    assert!(caught_up_log(cluster, 3) == log, "the logs differ");
    assert!(!cluster.logged(3).contains("damage"));
}
