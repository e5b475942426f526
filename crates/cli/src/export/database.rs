//! The flags that name the export's database, and the remedies for its errors.

use std::env;
use std::path::PathBuf;

use anyhow::anyhow;
use tidelog_database::{Database, is_passing};
use tokio_postgres::error::SqlState;

const ADDRESS_VARIABLE: &str = "TIDELOG_DATABASE";

#[derive(clap::Args)]
pub struct Flags {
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

impl From<Flags> for Database {
    fn from(flags: Flags) -> Self {
        Self {
            is_private: env::var(ADDRESS_VARIABLE).is_ok_and(|it| it == flags.database),
            address: flags.database,
            password_file: flags.database_password_file,
            ca: flags.database_ca,
            identity: flags.database_identity,
            flag: "--database",
            application: "tidelog export",
        }
    }
}

/// Adds what a user can do about an error of the database.
pub fn with_remedy(error: anyhow::Error) -> anyhow::Error {
    let Some(cause) = error.downcast_ref::<tokio_postgres::Error>() else {
        return error;
    };
    let text = format!("{error:#}");
    let remedy = match cause.code().map(SqlState::code) {
        _ if is_passing(&error) => {
            "make sure that it runs, and run this again; --follow waits for it"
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
