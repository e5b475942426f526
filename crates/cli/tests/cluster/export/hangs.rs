//! Servers and connections that neither answer nor fail, and writes that only take long.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use rustix::net::sockopt::set_socket_recv_buffer_size;

use super::load::{client, expected, save};
use super::{Exporter, assert_rows, database, export};
use crate::harness::{Cluster, TIMEOUT, until};
use crate::signing::block_on;

/// A proxy that loses one connection: the first on which a client says `word`. Both of its ends stay
/// open, and hear nothing more.
struct Proxy {
    word: &'static [u8],
    has_lost_one: AtomicBool,
    /// Like a pooler with nothing to spare, it answers a client only once the one before has hung up.
    has_one_place: bool,
    /// It loses every such connection, and not only the first.
    loses_all: bool,
    /// How long it takes to pass on a byte.
    per_byte: Duration,
}

impl Proxy {
    fn losing_at(word: &'static [u8]) -> Self {
        Self {
            word,
            has_lost_one: false.into(),
            has_one_place: false,
            loses_all: false,
            per_byte: Duration::ZERO,
        }
    }

    /// Starts it in front of the server at `port`, and returns its own.
    fn start(self: Arc<Self>, port: u16) -> u16 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        // The kernel would grow this to many megabytes, and so take the rows that a thin link does not.
        set_socket_recv_buffer_size(&listener, 1 << 16).unwrap();
        let own_port = listener.local_addr().unwrap().port();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(("127.0.0.1", port)) else { continue };
                if self.has_one_place {
                    self.serve(&client, &server);
                    continue;
                }
                let proxy = self.clone();
                thread::spawn(move || proxy.serve(&client, &server));
            }
        });
        own_port
    }

    fn serve(&self, client: &TcpStream, server: &TcpStream) {
        let is_lost = AtomicBool::new(false);
        let relay = |mut from: &TcpStream, mut to: &TcpStream| {
            let mut buffer = vec![0; 1 << 16];
            while let Ok(count @ 1..) = from.read(&mut buffer) {
                let has_word = buffer[..count].windows(self.word.len()).any(|it| it == self.word);
                if has_word && (!self.has_lost_one.swap(true, SeqCst) || self.loses_all) {
                    is_lost.store(true, SeqCst);
                }
                if !is_lost.load(SeqCst) {
                    to.write_all(&buffer[..count]).ok();
                    thread::sleep(self.per_byte * count as u32);
                }
            }
            if self.has_one_place || !is_lost.load(SeqCst) {
                // If it loses all, the next client waits until the server has ended this session and hung up too.
                to.shutdown(if self.loses_all { Shutdown::Write } else { Shutdown::Both }).ok();
            }
        };
        thread::scope(|scope| {
            scope.spawn(|| relay(server, client));
            relay(client, server);
        });
    }
}

fn a_follower_outlasts_a_connection_that_hangs_at(word: &'static [u8]) {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    cluster.submit(1, "pay alice 10");
    let proxy = Arc::new(Proxy::losing_at(word));
    let port = proxy.clone().start(cluster.spare_port());
    let address = format!("host=127.0.0.1 port={port} user=postgres");
    let mut exporter = Exporter::at(&cluster, &address, &[]);
    let all = expected(&cluster, 0, None);
    exporter.until_beyond(&postgres, "tidelog", all.next - 1);
    assert!(proxy.has_lost_one.load(SeqCst));
    assert_rows(&postgres, "tidelog", &all.rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_follower_outlasts_a_connection_that_hangs_before_a_transaction() {
    a_follower_outlasts_a_connection_that_hangs_at(b"START TRANSACTION");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_follower_outlasts_a_connection_that_hangs_in_a_copy() {
    a_follower_outlasts_a_connection_that_hangs_at(b"PGCOPY");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_single_run_tries_again_after_a_write_that_a_full_pooler_let_it_not_ask_after() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    cluster.submit(1, "pay alice 10");
    let proxy = Arc::new(Proxy { has_one_place: true, ..Proxy::losing_at(b"PGCOPY") });
    let port = proxy.clone().start(cluster.spare_port());
    cluster.ok(&["export", "--database", &format!("host=127.0.0.1 port={port} user=postgres")]);
    assert!(proxy.has_lost_one.load(SeqCst));
    assert_rows(&postgres, "tidelog", &expected(&cluster, 0, None).rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn it_ends_after_two_tries_if_that_pooler_loses_every_write() {
    let cluster = Cluster::running(4);
    let _postgres = database(&cluster);
    cluster.submit(1, "pay alice 10");
    let proxy = Proxy { has_one_place: true, loses_all: true, ..Proxy::losing_at(b"PGCOPY") };
    let mut exporter = after_two_tries_behind(proxy, &cluster);
    until("it ends", || exporter.process.0.try_wait().unwrap().is_some());
    assert!(exporter.logged().contains("mend the pooler"), "{}", exporter.logged());
    assert_eq!(exporter.process.0.wait().unwrap().code(), Some(1));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn but_not_while_the_server_is_still_at_work_on_one() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    cluster.submit(1, "pay alice 10");
    postgres.query(
        "CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(1000); RETURN NULL; END';
         CREATE TRIGGER dawdle AFTER INSERT ON tidelog EXECUTE FUNCTION dawdle()",
    );
    let proxy = Proxy { has_one_place: true, ..Proxy::losing_at(b"no client says this") };
    let mut exporter = after_two_tries_behind(proxy, &cluster);
    let third = format!(
        "SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND backend_start > '{}'",
        postgres.query("SELECT now() - interval '1 min'")
    );
    until("it tries a third time", || {
        exporter.assert_running();
        postgres.query(&third) != "0"
    });
    postgres.query(
        "CREATE OR REPLACE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'",
    );
    postgres.query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'COPY %'");
    until("it ends", || exporter.process.0.try_wait().unwrap().is_some());
    assert!(exporter.process.0.wait().unwrap().success(), "{}", exporter.logged());
    assert_rows(&postgres, "tidelog", &expected(&cluster, 0, None).rows);
}

/// Its rows take over two minutes, which is more than two tries would have.
#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn nor_while_a_thin_link_is_still_taking_its_rows() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    let large = (0..150).map(|number| vec![number; 100_000].into());
    block_on(async { save(&client(&cluster, 1)(), large.collect()).await });
    let per_byte = Duration::from_micros(9);
    let proxy = Proxy { has_one_place: true, per_byte, ..Proxy::losing_at(b"no client says this") };
    let port = Arc::new(proxy).start(cluster.spare_port());
    cluster.ok(&["export", "--database", &format!("host=127.0.0.1 port={port} user=postgres")]);
    assert_eq!(postgres.query("SELECT count(*) FROM tidelog"), "150");
}

/// An exporter that does not follow, once it has given up two calls. That takes 150 s.
fn after_two_tries_behind(proxy: Proxy, cluster: &Cluster) -> Exporter {
    let port = Arc::new(proxy).start(cluster.spare_port());
    let address = format!("host=127.0.0.1 port={port} user=postgres");
    let (exporter, began) = (Exporter::with(cluster, &["--database", &address]), Instant::now());
    while exporter.logged().matches("waiting for the database").count() < 2 {
        assert!(began.elapsed() < 3 * TIMEOUT, "{}", exporter.logged());
        thread::sleep(Duration::from_millis(50));
    }
    exporter
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_frozen_host_does_not_hide_the_primary_behind_it() {
    let cluster = Cluster::running(4);
    let _postgres = database(&cluster);
    cluster.submit(1, "pay alice 10");
    // The kernel accepts connections for it, and nobody reads them.
    let frozen = TcpListener::bind("127.0.0.1:0").unwrap();
    let (first, second) = (frozen.local_addr().unwrap(), cluster.spare_port());
    let address = format!("postgresql://postgres@{first},127.0.0.1:{second}/postgres");
    assert!(cluster.ok(&["export", "--database", &address]).starts_with("exported 1 rows"));
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_refusal_names_the_failure_of_each_host() {
    let cluster = Cluster::created(4);
    let _postgres = database(&cluster);
    let address = format!("host=127.0.0.1,/nowhere port={} user=nobody", cluster.spare_port());
    let refusal = cluster.refusal(&["export", "--database", &address]);
    assert!(refusal.contains("role \"nobody\" does not exist"), "{refusal}");
    assert!(refusal.contains("host 2: error connecting to server"), "{refusal}");
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn a_write_waits_in_its_session_for_as_long_as_an_index_is_built() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    cluster.submit(1, "pay alice 10");
    let _builder = postgres.begin_index();

    let mut exporter = Exporter::start(&cluster, &postgres, &[]);
    // That is longer than it waits for the position, and than it takes to ask after its session.
    let overdue = "SELECT count(*) FROM pg_stat_activity
                   WHERE wait_event = 'relation' AND query_start < now() - interval '40 s'";
    until("its COPY has waited long", || {
        exporter.assert_running();
        postgres.query(overdue) == "1"
    });
    postgres.end_index();
    let all = expected(&cluster, 0, None);
    exporter.until_beyond(&postgres, "tidelog", all.next - 1);
    assert_rows(&postgres, "tidelog", &all.rows);
    assert!(!exporter.logged().contains("waiting"), "{}", exporter.logged());
}

/// A server reads nothing while it is in a trigger, and these rows are more than the sockets hold.
#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn so_does_a_large_one_for_as_long_as_a_trigger_takes() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    let large = (0..150).map(|number| vec![number; 100_000].into());
    block_on(async { save(&client(&cluster, 1)(), large.collect()).await });
    // The first write may be a small one, so this waits at a later row.
    postgres.query(
        "CREATE SEQUENCE waits;
         CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS
             'BEGIN IF nextval(''waits'') = 40 THEN PERFORM pg_sleep(45); END IF; RETURN NEW; END';
         CREATE TRIGGER dawdle BEFORE INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION dawdle()",
    );
    assert!(export(&cluster, &postgres, &[]).starts_with("exported 150 rows"));
}

/// Starts a host that refuses everybody, as a standby with `hot_standby = off` does, and returns its port.
fn refusing_host() -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let fields = b"SFATAL\0C57P03\0Mthe database system is not accepting connections\0\0";
    let refusal = [b"E".as_slice(), &(4 + fields.len() as u32).to_be_bytes(), fields].concat();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            // It answers only after the client has spoken, and hangs up only after the client has.
            client.read_exact(&mut [0]).ok();
            client.write_all(&refusal).ok();
            client.read_to_end(&mut Vec::new()).ok();
        }
    });
    port
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn the_refusal_of_another_host_does_not_keep_it_waiting_for_a_silent_one() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    cluster.submit(1, "pay alice 10");
    let proxy = Arc::new(Proxy { has_one_place: true, ..Proxy::losing_at(b"PGCOPY") });
    let (other, own) = (refusing_host(), proxy.clone().start(cluster.spare_port()));
    let address = format!("host=127.0.0.1,127.0.0.1 port={other},{own} user=postgres");
    let mut exporter = Exporter::with(&cluster, &["--database", &address]);
    until("its write is lost", || proxy.has_lost_one.load(SeqCst));
    until("it ends", || exporter.process.0.try_wait().unwrap().is_some());
    assert!(exporter.process.0.wait().unwrap().success(), "{}", exporter.logged());
    assert_rows(&postgres, "tidelog", &expected(&cluster, 0, None).rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn nor_does_a_password_that_cannot_be_read() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    cluster.submit(1, "pay alice 10");
    let proxy = Arc::new(Proxy::losing_at(b"PGCOPY"));
    let port = proxy.clone().start(cluster.spare_port());
    let (address, file) =
        (format!("host=localhost port={port} user=postgres"), cluster.path("word"));
    std::fs::write(&file, "open sesame").unwrap();
    let mut exporter = Exporter::at(&cluster, &address, &["--database-password-file", "word"]);
    until("its write is lost", || proxy.has_lost_one.load(SeqCst));
    std::fs::remove_file(&file).unwrap();
    until("it has left that write", || exporter.logged().contains("cannot read"));
    std::fs::write(&file, "open sesame").unwrap();
    let all = expected(&cluster, 0, None);
    exporter.until_beyond(&postgres, "tidelog", all.next - 1);
    assert_rows(&postgres, "tidelog", &all.rows);
}

#[test]
#[ignore = "needs PostgreSQL: run checks/all"]
fn that_of_its_own_host_lets_a_slow_write_go_on() {
    let cluster = Cluster::running(4);
    let postgres = database(&cluster);
    export(&cluster, &postgres, &[]);
    cluster.submit(1, "pay alice 10");
    postgres.query(
        "CREATE ROLE lone LOGIN CONNECTION LIMIT 1 IN ROLE postgres;
         CREATE FUNCTION dawdle() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(45); RETURN NEW; END';
         CREATE TRIGGER dawdle BEFORE INSERT ON tidelog FOR EACH ROW EXECUTE FUNCTION dawdle()",
    );
    let address = format!("host=/nowhere,127.0.0.1 port={} user=lone", cluster.spare_port());
    let mut exporter = Exporter::with(&cluster, &["--database", &(address + " dbname=postgres")]);
    until("it ends", || exporter.process.0.try_wait().unwrap().is_some());
    assert!(exporter.process.0.wait().unwrap().success(), "{}", exporter.logged());
    assert!(!exporter.logged().contains("waiting"), "{}", exporter.logged());
    assert_rows(&postgres, "tidelog", &expected(&cluster, 0, None).rows);
}
