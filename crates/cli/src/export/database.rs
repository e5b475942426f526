//! Connecting to PostgreSQL, and telling a passing failure from one that needs a person.
//!
//! A server on another machine is reached only over TLS, with its certificate and its name verified,
//! unless the address says `sslmode=disable`. There is no mode that encrypts without verifying.

use std::cmp::Reverse;
use std::error::Error as _;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result, anyhow, ensure};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use tidelog_core::{read_credential, read_text};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode, TargetSessionAttrs};
use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Config};

use super::address;
use super::hosts::{at_each_address, first_to_connect};
use super::tls::Tls;

const ADDRESS_VARIABLE: &str = "TIDELOG_DATABASE";
/// What libpq takes in place of a file of authorities.
const SYSTEM_ROOTS: &str = "system";
/// After this long, each side gives up on a machine that does not answer.
pub const SILENCE: Duration = Duration::from_secs(30);
/// SQL for a text that tells the session with this `pid` from those of all other servers.
pub const SESSION_NAME: &str =
    "concat_ws(' ', pid, extract(epoch FROM pg_postmaster_start_time()))";

/// A write that one of the server's limits cancels would be repeated with the same rows, and cancelled again,
/// for ever. The exporter watches over its calls itself. Only PostgreSQL 14 and 17 on know the last two.
const LIFT_TIMEOUTS: &str = "
    SET statement_timeout = 0; SET lock_timeout = 0;
    SELECT set_config(name, '0', false) FROM pg_settings
    WHERE name IN ('idle_session_timeout', 'transaction_timeout')";

#[derive(clap::Args)]
pub struct Database {
    /// The database, as postgresql://USER@HOST/NAME or as "host=… dbname=…"
    #[arg(long, env = ADDRESS_VARIABLE, hide_env_values = true, value_name = "ADDRESS")]
    database: String,
    /// A file that holds its password; PGPASSWORD works too
    #[arg(long, env = "TIDELOG_DATABASE_PASSWORD_FILE", value_name = "FILE")]
    database_password_file: Option<PathBuf>,
    /// The PEM certificates by which it is trusted, instead of the system's
    #[arg(long, env = "PGSSLROOTCERT", value_name = "FILE")]
    database_ca: Option<PathBuf>,
    /// A PEM file that holds the certificate and the key to show it
    #[arg(long, value_name = "FILE")]
    database_identity: Option<PathBuf>,
}

impl Database {
    /// Reads the files anew each time, so that a password or a certificate can change in between.
    pub async fn connect(&self) -> Result<Session> {
        let config = self.config()?;
        let tls = self.tls(config.get_ssl_mode())?;
        let open = async |host| {
            timeout(SILENCE, Session::open_any(host, &tls)).await.map_err(io::Error::from)?
        };
        first_to_connect(&config, open).await.map_err(sum_up)
    }

    fn config(&self) -> Result<Config> {
        let mut config = address::parse(&self.database)?;
        ensure!(
            config.get_password().is_none()
                || env::var(ADDRESS_VARIABLE).is_ok_and(|it| it == self.database),
            "the database's password is on the command line, where every user can see it\n\
             remedy: put it in a file, and name that with --database-password-file"
        );
        if let Some(path) = &self.database_password_file {
            // The error quotes no path, since the password may have been given in its place.
            let password = read_credential(path).map_err(|why| {
                anyhow!("cannot read the file of --database-password-file: {why}")
            })?;
            config.password(password.trim_end_matches(['\r', '\n']));
        } else if let (None, Ok(password)) = (config.get_password(), env::var("PGPASSWORD")) {
            config.password(password);
        }
        if config.get_ssl_mode() == SslMode::Prefer {
            let wanted = self.database_ca.is_some() || self.database_identity.is_some();
            config.ssl_mode(if needs_tls(&config, wanted) {
                SslMode::Require
            } else {
                SslMode::Disable
            });
        }
        if config.get_application_name().is_none() {
            config.application_name("tidelog export");
        }
        Ok(config)
    }

    fn tls(&self, mode: SslMode) -> Result<Tls> {
        let mut roots = RootCertStore::empty();
        if let Some(path) = self.database_ca.as_ref().filter(|path| *path != SYSTEM_ROOTS) {
            roots.add_parsable_certificates(certificates(path, &read(path, read_text)?)?);
        } else if mode != SslMode::Disable {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        let builder = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let Some(path) = &self.database_identity else {
            return Ok(Tls::new(builder.with_no_client_auth()));
        };
        let pem = read(path, read_credential)?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes())
            .with_context(|| format!("{} holds no key in PEM", path.display()))?;
        Ok(Tls::new(builder.with_client_auth_cert(certificates(path, &pem)?, key)?))
    }
}

/// The machine that a session is connected to, and the password and certificates with which it got in.
#[derive(Clone)]
pub struct Server {
    config: Config,
    tls: Tls,
}

impl Server {
    /// Connects again, wherever the host's name leads by now, and reads no file.
    pub async fn connect(&self) -> Result<Session> {
        let session = Session::open(self.config.clone(), self.tls.clone());
        timeout(SILENCE, session).await.map_err(io::Error::from)?
    }

    #[cfg(test)]
    pub fn at(address: &str) -> Self {
        let config = format!("postgresql://exporter@{address}?sslmode=disable").parse().unwrap();
        let database = Database {
            database: String::new(),
            database_password_file: None,
            database_ca: None,
            database_identity: None,
        };
        Self { config, tls: database.tls(SslMode::Disable).unwrap() }
    }
}

/// A connection to a primary.
pub struct Session {
    pub client: Client,
    /// Its [`SESSION_NAME`].
    pub name: String,
    pub server: Server,
    /// Dropping this closes the socket, even if an answer is still owed.
    _driver: JoinSet<Result<(), tokio_postgres::Error>>,
}

impl Session {
    /// Tries the addresses of `host` in turn. The library would too, but does not tell which it has taken.
    async fn open_any(host: Config, tls: &Tls) -> Result<Self> {
        let mut addresses = at_each_address(host).await.into_iter().peekable();
        loop {
            let address = addresses.next().expect("a host has at least one");
            let opened = Self::open(address, tls.clone()).await;
            if opened.is_ok() || addresses.peek().is_none() {
                return opened;
            }
        }
    }

    async fn open(mut host: Config, tls: Tls) -> Result<Self> {
        host.connect_timeout(host.get_connect_timeout().copied().unwrap_or(SILENCE / 6));
        // No `tcp_user_timeout` at this end: it would also end a large write to a server that is in a trigger, and
        // so reads nothing. The watch over each call tells that from a server which is gone.
        host.target_session_attrs(TargetSessionAttrs::ReadWrite)
            .keepalives_idle(SILENCE / 3)
            .keepalives_interval(SILENCE / 3)
            .keepalives_retries(2);
        let (client, connection) = host.connect(tls.clone()).await?;
        // If it fails, so does the client's next call. It runs on the caller's thread, since a `COPY` waits for it
        // after each 4 KB (journal/decisions/gateway/costs-of-each-interface.md).
        let mut _driver = JoinSet::new();
        _driver.spawn_local(connection);
        // An exporter that is cut off in a transaction would otherwise block its successor for hours.
        let (seconds, third) = (SILENCE.as_secs(), SILENCE.as_secs() / 3);
        let settings = format!(
            "{LIFT_TIMEOUTS};
             SET idle_in_transaction_session_timeout = '{seconds}s'; SET tcp_user_timeout = '{seconds}s';
             SET tcp_keepalives_idle = {third}; SET tcp_keepalives_interval = {third};
             SET default_transaction_isolation = 'read committed'"
        );
        client.batch_execute(&settings).await?;
        let own_name = format!("SELECT {SESSION_NAME} FROM pg_backend_pid() AS pid");
        let name = client.query_one(&own_name, &[]).await?.try_get(0)?;
        Ok(Self { client, name, server: Server { config: host, tls }, _driver })
    }
}

/// One error that names the failure of each host. It is passing if any is, and a server's own word if it can be.
fn sum_up(mut failures: Vec<anyhow::Error>) -> anyhow::Error {
    failures.sort_by_key(|it| Reverse((is_passing(it), state_of(it).is_some())));
    let sum = failures.into_iter().reduce(|sum, other| sum.context(format!("{other:#}; and")));
    sum.expect("at least one host is tried")
}

/// A Unix socket never has TLS, and loopback only if it is `wanted`.
fn needs_tls(config: &Config, wanted: bool) -> bool {
    let remote = |host: &Host| match host {
        Host::Tcp(name) => {
            wanted || name != "localhost" && !name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
        }
        Host::Unix(_) => false,
    };
    config.get_hosts().iter().any(remote)
        || config.get_hostaddrs().iter().any(|it| wanted || !it.is_loopback())
}

fn read(path: &Path, how: fn(&Path) -> io::Result<String>) -> Result<String> {
    // As text, so that `is_passing` does not take it for a failure of the network.
    how(path).map_err(|error| anyhow!("cannot read {}: {error}", path.display()))
}

fn certificates(path: &Path, pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let found: Vec<_> = CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().collect();
    ensure!(!found.is_empty(), "{} holds no certificate in PEM", path.display());
    Ok(found)
}

/// The code of an error that a server has sent.
pub fn state_of(error: &anyhow::Error) -> Option<&SqlState> {
    error.downcast_ref().and_then(tokio_postgres::Error::code)
}

/// Whether `error` is of a database that is unreachable, restarting, overloaded, full or no longer primary.
pub fn is_passing(error: &anyhow::Error) -> bool {
    // TLS reports a bad certificate as invalid data.
    let of_network = |error: &io::Error| error.kind() != io::ErrorKind::InvalidData;
    let Some(error) = error.downcast_ref::<tokio_postgres::Error>() else {
        return error.downcast_ref().is_some_and(of_network);
    };
    let Some(state) = error.code() else {
        return error.is_closed()
            || error.source().and_then(|it| it.downcast_ref()).is_some_and(of_network);
    };
    let others = [
        SqlState::READ_ONLY_SQL_TRANSACTION,
        SqlState::IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
        SqlState::LOCK_NOT_AVAILABLE,
    ];
    // The classes of connections, rollbacks, resources, operators' interventions and system errors.
    ["08", "40", "53", "57", "58"].iter().any(|class| state.code().starts_with(class))
        || others.contains(state)
}

/// Adds what a user can do about an error of the database.
pub fn with_remedy(error: anyhow::Error) -> anyhow::Error {
    if !error.is::<tokio_postgres::Error>() && !is_passing(&error) {
        return error;
    }
    let text = format!("{error:#}");
    let remedy = match state_of(&error).map(SqlState::code) {
        _ if is_passing(&error) => {
            "make sure that it runs, and run this again; --follow waits for it"
        }
        None if ["not valid for name", "CaUsedAsEndEntity", "UnsupportedCertVersion"]
            .iter()
            .any(|it| text.contains(it)) =>
        {
            "give the server a certificate that names this host in its subjectAltName, and is no \
             authority's; docs/export.md shows how"
        }
        None if ["UnsupportedSignatureAlgorithm", "HandshakeFailure"]
            .iter()
            .any(|it| text.contains(it)) =>
        {
            "let the server speak TLS 1.3, with certificates of a kind that docs/internals/export.md lists"
        }
        None if text.contains("channel binding") => {
            "channel_binding=require needs TLS, a SCRAM password, and a server's certificate that is signed \
             with RSA or ECDSA; otherwise leave that out"
        }
        None if text.contains("TLS") => {
            "name its certificate's authority with --database-ca, or add sslmode=disable to its address"
        }
        None | Some("28000" | "28P01") => {
            "check the user in --database, and --database-password-file"
        }
        Some("3D000") => "create the database, or name another in --database",
        Some("42501") => "grant the rights that docs/export.md lists",
        Some(_) => "mend that, and run this again: it goes on where it stopped",
    };
    anyhow!("the database: {text}\nremedy: {remedy}")
}
