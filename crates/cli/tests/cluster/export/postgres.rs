//! A real PostgreSQL server in a temporary folder, from the programs in `POSTGRES_BIN`.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, Output, Stdio};

use rustix::process::{Pid, Signal, geteuid, kill_process};
use tempfile::TempDir;

use crate::harness::{Process, until};

/// The server refuses to run as root, so then it runs as this user.
const NOBODY: u32 = 65_534;
const BUILDER: &str = "FROM pg_stat_activity WHERE wait_event = 'PgSleep'";

pub struct Postgres {
    server: Option<Process>,
    folder: TempDir,
    port: u16,
}

impl Postgres {
    /// A server that trusts everybody on loopback. It does not run yet.
    pub fn created(port: u16) -> Self {
        // Not in `TMPDIR`, which may be closed to the server's user.
        let postgres = Self { server: None, folder: TempDir::new_in("/tmp").unwrap(), port };
        chown(postgres.folder.path(), user(), user()).unwrap();
        let settings = ["-D", "data", "-U", "postgres", "-A", "trust", "--no-sync", "--no-locale"];
        let made = postgres.program("initdb").args(settings).output().unwrap();
        assert!(made.status.success(), "initdb: {}", String::from_utf8_lossy(&made.stderr));
        let sockets = postgres.folder.path().display();
        postgres.configure(&format!("port = {port}\nunix_socket_directories = '{sockets}'"));
        postgres
    }

    pub fn running(port: u16) -> Self {
        let mut postgres = Self::created(port);
        postgres.start();
        postgres
    }

    pub fn address(&self) -> String {
        format!("postgresql://postgres@127.0.0.1:{}/postgres", self.port)
    }

    /// Adds lines to `postgresql.conf`.
    pub fn configure(&self, lines: &str) {
        let mut file =
            File::options().append(true).open(self.path("data/postgresql.conf")).unwrap();
        writeln!(file, "{lines}").unwrap();
    }

    /// Writes a file of the data folder, which only the server may read.
    pub fn write(&self, name: &str, text: &str) {
        let path = self.path("data").join(name);
        fs::write(&path, text).unwrap();
        fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
        chown(&path, user(), user()).unwrap();
    }

    /// Starts it, and waits until it has recovered.
    pub fn start(&mut self) {
        until("PostgreSQL is ready", || {
            // It exits at once for as long as a killed server's processes are still dying.
            if self.server.as_mut().is_none_or(|it| it.0.try_wait().unwrap().is_some()) {
                let log = File::options().create(true).append(true).open(self.path("log")).unwrap();
                let server = self.program("postgres").args(["-D", "data"]).stderr(log).spawn();
                self.server = Some(Process(server.unwrap()));
            }
            self.psql("SELECT").status.success()
        });
    }

    /// SIGKILL for all of its processes.
    pub fn kill(&mut self) {
        let server = self.server.take().unwrap();
        // Stopped, it can neither start a process nor free the id of one.
        server.signal(Signal::STOP);
        let id = server.0.id().to_string();
        for process in fs::read_dir("/proc").unwrap().flatten() {
            let status = fs::read_to_string(process.path().join("status")).unwrap_or_default();
            if status.lines().any(|line| line.strip_prefix("PPid:\t") == Some(&id))
                && let Ok(child) = process.file_name().to_string_lossy().parse()
            {
                kill_process(Pid::from_raw(child).unwrap(), Signal::KILL).unwrap();
            }
        }
    }

    /// SIGKILL for one session, upon which the server ends the others and recovers by itself.
    pub fn crash_a_session(&self) {
        let _session = self.silent_session("SELECT pg_sleep(1000)");
        let sleeper = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        until("it sleeps", || !self.query(sleeper).is_empty());
        let id = self.query(sleeper).parse().unwrap();
        kill_process(Pid::from_raw(id).unwrap(), Signal::KILL).unwrap();
        until("it has recovered", || {
            let log = fs::read_to_string(self.path("log")).unwrap();
            let (_, after) = log.split_once(&format!("(PID {id})")).unwrap_or_default();
            after.contains("ready to accept") && self.psql("SELECT").status.success()
        });
    }

    /// The result of statements that must succeed: a line for each row, with `|` between columns.
    pub fn query(&self, sql: &str) -> String {
        let Output { status, stdout, stderr } = self.psql(sql);
        assert!(status.success(), "{sql}: {}", String::from_utf8_lossy(&stderr));
        String::from_utf8(stdout).unwrap().trim_end().into()
    }

    /// The position of `table`, once it has one.
    pub fn next_slot(&self, table: &str) -> Option<u64> {
        let output = self.psql(&format!("SELECT next_slot FROM {table}_position")).stdout;
        String::from_utf8(output).unwrap().trim().parse().ok()
    }

    /// A session that runs `sql`, and whose input stays open and silent.
    pub fn silent_session(&self, sql: &str) -> Process {
        Process(self.session(sql).stdin(std::process::Stdio::piped()).spawn().unwrap())
    }

    /// A session that holds the lock of `CREATE INDEX` on the table, until [`Self::end_index`].
    pub fn begin_index(&self) -> Process {
        let builder =
            self.silent_session("BEGIN; LOCK tidelog IN SHARE MODE; SELECT pg_sleep(1000)");
        until("it has the lock", || self.query(&format!("SELECT count(*) {BUILDER}")) == "1");
        builder
    }

    pub fn end_index(&self) {
        self.query(&format!("SELECT pg_terminate_backend(pid) {BUILDER}"));
    }

    /// Dumps the database, and returns the file that [`Self::restore`] reads.
    pub fn dump(&self) -> PathBuf {
        self.run("pg_dump", "-Fc -f dump");
        self.path("dump")
    }

    pub fn restore(&self, options: &str) {
        self.run("pg_restore", &format!("{options} dump"));
    }

    pub fn run(&self, program: &str, args: &str) {
        let mut command = self.program(program);
        // `pg_repack` takes no URL.
        let server = format!("-h 127.0.0.1 -p {} -U postgres -d postgres", self.port);
        let output = command.args(server.split(' ')).args(args.split(' ')).output().unwrap();
        assert!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
    }

    fn psql(&self, sql: &str) -> Output {
        self.session(sql).output().unwrap()
    }

    fn session(&self, sql: &str) -> Command {
        let mut psql = self.program("psql");
        psql.args(["-XAtq", "-U", "postgres", "-p", &self.port.to_string(), "-c", sql, "-h"]);
        psql.arg(self.folder.path());
        psql
    }

    fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    fn program(&self, name: &str) -> Command {
        let programs = std::env::var_os("POSTGRES_BIN");
        let programs =
            programs.expect("set POSTGRES_BIN to the folder that has PostgreSQL's initdb");
        let mut command = Command::new(PathBuf::from(programs).join(name));
        command.current_dir(self.folder.path()).stdin(Stdio::null());
        if let Some(user) = user() {
            command.uid(user).gid(user);
        }
        command
    }
}

impl Drop for Postgres {
    fn drop(&mut self) {
        // Unlike SIGKILL, this ends its other processes too, and frees its shared memory.
        if let Some(mut server) = self.server.take() {
            server.signal(Signal::QUIT);
            let _ = server.0.wait();
        }
        if std::thread::panicking() {
            eprintln!(
                "PostgreSQL logged:\n{}",
                fs::read_to_string(self.path("log")).unwrap_or_default()
            );
        }
    }
}

fn user() -> Option<u32> {
    geteuid().is_root().then_some(NOBODY)
}
