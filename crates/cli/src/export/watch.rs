//! Leaving a session that will never answer.
//!
//! TCP notices only a machine that is gone. It does not notice a frozen server, or a proxy that has lost a
//! connection. Nor will a deadline do, since a trigger, a lock or a synchronous standby may hold up a write for any
//! length of time. So while a call is overdue, the exporter asks over a second connection what has become of the first.

use std::cell::Cell;
use std::io;
use std::pin::pin;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep_until, timeout};

use super::database::{Database, SESSION_NAME, SILENCE, Server, Session, is_passing, state_of};
use super::frozen::Copiers;
use super::hosts::HEAD_START;

/// A table that gets no rows never resets its [`Patience`], and a frozen server must still be left.
const LONGEST_PATIENCE: Duration = Duration::from_secs(3600);

/// How long a call lasts before each question. It outlives the sessions.
///
/// A pooler with no connection to spare looks just like a frozen server. So this doubles whenever no server
/// has answered, or a long write through such a pooler would be given up for ever.
pub struct Patience {
    length: Cell<Duration>,
    has_grown: Cell<bool>,
    /// Whether the last call that was given up showed no sign of having needed longer.
    was_in_vain: Cell<bool>,
    /// When the present wait began.
    since: Cell<Instant>,
}

impl Patience {
    pub fn new() -> Self {
        Self {
            length: Cell::new(SILENCE),
            has_grown: Cell::new(false),
            was_in_vain: Cell::new(false),
            since: Cell::new(Instant::now()),
        }
    }

    /// Begins the wait anew. Each row that the connection takes does that, so a slow upload is never overdue.
    pub fn renew(&self) {
        self.since.set(Instant::now());
    }

    async fn run_out(&self) {
        self.renew();
        while self.since.get().elapsed() < self.length.get() {
            sleep_until(self.since.get() + self.length.get()).await;
        }
    }

    fn double(&self) {
        let before = self.length.replace(LONGEST_PATIENCE.min(2 * self.length.get()));
        self.has_grown.set(self.length.get() > before);
    }

    /// Returns true once after a call was given up, if the next gets more time.
    pub fn take_growth(&self) -> bool {
        self.has_grown.take()
    }

    /// Fails if, for the second time in a row, none of the sessions that were `given_up` is still at work.
    /// More time would not help then. The pooler has taken the new `session`, so that can ask.
    pub async fn require_signs_of_work(
        &self,
        session: &Session,
        given_up: &[String],
    ) -> Result<()> {
        let at_work = format!(
            "SELECT FROM pg_stat_activity WHERE {SESSION_NAME} = ANY($1) AND pid <> pg_backend_pid()
             AND state = 'active' AND wait_event IS DISTINCT FROM 'ClientRead'"
        );
        let found = timeout(SILENCE, session.client.query(&at_work, &[&given_up])).await;
        let is_in_vain = !matches!(found, Ok(Ok(rows)) if !rows.is_empty());
        ensure!(
            !(self.was_in_vain.replace(is_in_vain) && is_in_vain),
            "the database: it takes connections, and then stops answering\n\
             remedy: mend the pooler in front of it, let that have a connection to spare, and run this again"
        );
        Ok(())
    }

    /// Rows have got through.
    pub fn reset(&self) {
        self.length.set(SILENCE);
        self.was_in_vain.set(false);
    }
}

/// Watches over the calls of one session.
pub struct Watch<'a> {
    pub database: &'a Database,
    pub session: &'a str,
    pub server: &'a Server,
    pub table: &'a str,
    pub patience: &'a Patience,
}

impl Watch<'_> {
    /// The outcome of `call`, or a passing failure once it is clear that none will come.
    pub async fn over<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            outcome = call => outcome,
            () = self.until_lost() => {
                Err(io::Error::new(io::ErrorKind::TimedOut, "it has stopped answering").into())
            }
        }
    }

    async fn until_lost(&self) {
        let mut copiers = Copiers::default();
        loop {
            self.patience.run_out().await;
            let since = self.patience.since.get();
            let is_lost = match self.connect_again().await {
                Ok(second) => {
                    timeout(SILENCE, self.is_lost(&second, &mut copiers)).await.unwrap_or(true)
                }
                // Rows were taken while it waited for that answer.
                Err(_) if self.patience.since.get() > since => false,
                Err(error) if is_silence(&error) => {
                    self.patience.double();
                    true
                }
                // If its own server refuses, say for want of connections, that may be at work on the call.
                Err(_) => false,
            };
            if is_lost {
                return;
            }
        }
    }

    /// A second connection to the primary, or else what has become of the session's own server. The failure of
    /// another machine, even of one with the same name, shows nothing of that. Nor does a file that cannot be read.
    async fn connect_again(&self) -> Result<Session> {
        let (mut primary, mut own) = (pin!(self.database.connect()), pin!(self.server.connect()));
        let outcome = match timeout(HEAD_START, &mut primary).await {
            Ok(outcome) => outcome,
            // Side by side, so that a frozen server is not waited for twice.
            Err(_still_trying) => tokio::select! {
                outcome = &mut primary => outcome,
                own = &mut own => {
                    return if own.is_ok() { own } else { primary.await.or(own) };
                }
            },
        };
        if outcome.is_ok() { outcome } else { own.await }
    }

    /// Whether the primary has no such session, or has long been waiting for it to say something.
    async fn is_lost(&self, second: &Session, copiers: &mut Copiers) -> bool {
        // A `COPY` whose rows do not arrive counts as active, so it is ended like any other exporter's.
        copiers.end_frozen(&second.client, self.table).await;
        let at_work = format!(
            "SELECT FROM pg_stat_activity WHERE {SESSION_NAME} = $1
             AND (state = 'idle' AND state_change < now() - interval '{} s') IS NOT TRUE",
            SILENCE.as_secs() / 2
        );
        second.client.query(&at_work, &[&self.session]).await.is_ok_and(|rows| rows.is_empty())
    }
}

/// Whether no server has said anything to a try to connect.
fn is_silence(error: &anyhow::Error) -> bool {
    is_passing(error) && state_of(error).is_none()
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, ToSocketAddrs};

    use clap::{Args, Command, FromArgMatches};
    use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
    use tokio::time::sleep;

    use super::*;

    /// Nothing listens here.
    const GONE: &str = "127.0.0.1:1";

    fn behind(pooler: &TcpListener) -> (Database, Server) {
        let address = pooler.local_addr().unwrap().to_string();
        (at(&address), Server::at(&address))
    }

    fn at(hosts: &str) -> Database {
        with(hosts, &[])
    }

    fn with(hosts: &str, options: &[&str]) -> Database {
        let address = format!("--database=postgresql://exporter@{hosts}");
        let command = Database::augment_args(Command::new("export"));
        let args = [&["", &address], options].concat();
        Database::from_arg_matches(&command.get_matches_from(args)).unwrap()
    }

    /// Answers like a standby that takes no connections, and tells of each time.
    fn refuse_all(refuser: TcpListener) -> UnboundedReceiver<()> {
        let (refused, refusals) = unbounded_channel();
        std::thread::spawn(move || {
            for mut connection in refuser.incoming().flatten() {
                let _ = connection.read(&mut [0; 1000]);
                let _ = connection.write_all(b"E\0\0\0\x17SFATAL\0C57P03\0Mno\0\0");
                let _ = refused.send(());
            }
        });
        refusals
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_write_gets_through_a_pooler_with_no_connection_to_spare() {
        let pooler = TcpListener::bind("127.0.0.1:0").unwrap();
        let (database, server) = &behind(&pooler);
        let watch = Watch { database, session: "", server, table: "", patience: &Patience::new() };
        let write = async || {
            sleep(7 * SILENCE).await;
            Ok(())
        };

        for _ in 0..3 {
            assert!(watch.over(write()).await.is_err());
        }
        watch.over(write()).await.unwrap();
        watch.patience.reset();
        assert!(watch.over(write()).await.is_err());
    }

    #[tokio::test(start_paused = true)]
    async fn one_whose_rows_are_being_taken_does_so_at_its_first_try() {
        let pooler = TcpListener::bind("127.0.0.1:0").unwrap();
        let ((database, server), patience) = (&behind(&pooler), &Patience::new());
        let watch = Watch { database, session: "", server, table: "", patience };
        // A socket takes rows in bursts, which can be further apart than the questions.
        for pause in [SILENCE / 2, SILENCE + Duration::from_secs(1)] {
            let upload = async {
                for _ in 0..20 {
                    sleep(pause).await;
                    patience.renew();
                }
                Ok(())
            };
            watch.over(upload).await.unwrap();
        }
    }

    #[tokio::test]
    async fn only_the_refusal_of_the_session_s_own_host_keeps_a_call_waiting() {
        let refuser = TcpListener::bind("127.0.0.1:0").unwrap();
        let hosts = [GONE.into(), refuser.local_addr().unwrap().to_string()];
        let database = &at(&hosts.join(","));
        let mut refusals = refuse_all(refuser);
        for (host, is_given_up) in [(0, true), (1, false)] {
            let patience = &Patience::new();
            patience.length.set(Duration::from_millis(1));
            let server = &Server::at(&hosts[host]);
            let watch = Watch { database, session: "", server, table: "", patience };
            let call = async {
                for _ in 0..5 {
                    refusals.recv().await;
                }
                Ok(())
            };
            assert_eq!(watch.over(call).await.is_err(), is_given_up);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_write_to_a_vanished_machine_is_given_up_though_the_password_cannot_be_read() {
        let database = &with(GONE, &["--database-password-file=/nowhere/password"]);
        let server = &Server::at(GONE);
        let watch = Watch { database, session: "", server, table: "", patience: &Patience::new() };
        let write = watch.over(std::future::pending::<Result<()>>());
        timeout(20 * SILENCE, write).await.expect("it waits on").unwrap_err();
    }

    /// The refuser is at the name's last address. Where `localhost` has only one that works, this is
    /// the case of a name that has moved from the vanished machine to the refuser.
    #[tokio::test]
    async fn so_is_one_whose_host_name_leads_to_a_server_that_refuses() {
        let last = ("localhost", 0).to_socket_addrs().ok().and_then(Iterator::last);
        let (name, refuser) = match last.map(TcpListener::bind) {
            Some(Ok(refuser)) => ("localhost", refuser),
            _ => ("127.0.0.1", TcpListener::bind("127.0.0.1:0").unwrap()),
        };
        let database = &at(&format!("{name}:{}", refuser.local_addr().unwrap().port()));
        let server = &Server::at(GONE);
        let (mut refusals, patience) = (refuse_all(refuser), &Patience::new());
        patience.length.set(Duration::from_millis(1));
        let watch = Watch { database, session: "", server, table: "", patience };
        let write = async {
            for _ in 0..20 {
                refusals.recv().await;
            }
            Ok(())
        };
        assert!(watch.over(write).await.is_err(), "it waits on");
    }

    /// The name has moved, or the address that is tried last is another machine's.
    #[tokio::test]
    async fn a_write_goes_on_while_its_own_machine_refuses_though_its_host_name_leads_to_silence() {
        let [refuser, frozen] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let server = &Server::at(&refuser.local_addr().unwrap().to_string());
        let mut refusals = refuse_all(refuser);
        for (other, times) in [(GONE.into(), 5), (frozen.local_addr().unwrap().to_string(), 1)] {
            let (database, patience) = (&at(&other), &Patience::new());
            patience.length.set(Duration::from_millis(1));
            let watch = Watch { database, session: "", server, table: "", patience };
            let write = async {
                for _ in 0..times {
                    refusals.recv().await;
                }
                Ok(())
            };
            watch.over(write).await.unwrap();
        }
    }

    #[test]
    fn a_single_run_has_more_tries_after_each_write_that_gets_through_but_not_for_ever() {
        let patience = Patience::new();
        for _ in 0..2 {
            let tries = (0..10).filter(|_| {
                patience.double();
                patience.take_growth()
            });
            assert_eq!(tries.count(), 7);
            patience.reset();
        }
        patience.double();
        assert!(patience.take_growth() && !patience.take_growth());
    }
}
