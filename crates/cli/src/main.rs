//! The `tidelog` command. Each subcommand is a module with its arguments and a `run`.
//!
//! Results go to standard output, and all else to standard error. An error says what was wrong and,
//! on a line of its own, the remedy.

mod access;
mod charter;
mod clock;
mod daemon;
mod dev;
mod export;
mod found;
mod fsck;
mod gateway;
mod key_retention;
mod mirror;
mod mirror_choice;
mod node;
mod offline_choice;
mod payer_key_choice;
mod read;
mod receipt;
mod secrets;
mod state;
mod statement;
mod status;
mod submit;
mod token;
mod verify;
mod view_key;
mod view_key_choice;
mod witness;

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::{CommandFactory, Parser};
use tidelog_daemon::log::STDERR;

/// Batches are allocated on one thread and freed on another, and glibc's allocator keeps such
/// memory for good (`journal/decisions/agreement/allocator.md`).
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const COMMIT: &str = env!("TIDELOG_BUILT_COMMIT");
const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("TIDELOG_BUILT_COMMIT"), ")");

/// A replicated transaction log that keeps its speed when some validators lie and others lag.
#[derive(Parser)]
#[command(name = "tidelog", version = VERSION)]
enum Command {
    /// Create or reopen a cluster on this machine, and run it until Ctrl-C
    Dev(dev::Args),
    /// Run one validator
    Node(node::Args),
    /// Appoint a validator's first witness, name the one before a new witness, or check a witness
    Witness(witness::Args),
    /// Run one mirror, which follows the log without a vote and serves reads
    Mirror(mirror::Args),
    /// Run the daemon through which applications pay exactly once, and read
    Gateway(gateway::Args),
    /// Submit transactions, and wait until they are saved
    Submit(submit::Args),
    /// Check a receipt or a statement against the cluster file; offline, unless its keys are unknown or retired
    Verify(verify::Args),
    /// Print verified entries of the log
    Read(read::Args),
    /// Print the verified receipt of a position
    Receipt(receipt::Args),
    /// Print all payments of a topic in a period, with the proof that none is missing
    Statement(statement::Args),
    /// Copy the log into PostgreSQL, with each payment once
    Export(export::Args),
    /// Create the tables for `export`, or adopt them after a restore or an upgrade
    #[command(subcommand)]
    ExportTables(export::setup::Command),
    /// Show what every validator says about itself, and fail if there is no quorum
    Status(status::Args),
    /// Take part in founding a cluster, with no trusted party, or change its mirrors
    Found(found::Args),
    /// Change the members, keys, payers, parties, mirrors or protocol of a running cluster
    #[command(subcommand)]
    Charter(charter::Command),
    /// Make or rotate the key with which a party reads its payments
    #[command(subcommand)]
    ViewKey(view_key::Command),
    /// Confirm a validator's clock, which it doubts after a leap
    #[command(subcommand)]
    Clock(clock::Command),
    /// Print a new token for the client port of one validator or mirror
    Token(token::Args),
    /// Verify a stopped validator's or mirror's data and archive
    Fsck(fsck::Args),
    /// Print the completion script for a shell
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

fn main() -> ExitCode {
    tidelog_daemon::release::set_commit(COMMIT);
    // It is built in anyway, and runs on more processors than the client library's own choice.
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let command = match secrets::parse() {
        Ok(command) => command,
        Err(refusal) => return fail(refusal),
    };
    if matches!(
        command,
        Command::Dev(_)
            | Command::Node(_)
            | Command::Mirror(_)
            | Command::Gateway(_)
            | Command::Export(_)
    ) {
        return daemon::run(|| run(command));
    }
    let outcome = run(command);
    STDERR.drain(Duration::MAX);
    outcome.map_or_else(fail, |()| ExitCode::SUCCESS)
}

fn fail(error: anyhow::Error) -> ExitCode {
    let _ = writeln!(io::stderr(), "error: {error:#}");
    if error.is::<read::Discard>() { read::Discard::EXIT_CODE.into() } else { ExitCode::FAILURE }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Dev(args) => block_on(dev::run(args)),
        Command::Node(args) => node::run(args),
        Command::Witness(args) => witness::run(args),
        Command::Mirror(args) if args.offline => block_on(mirror::run_offline(args)),
        Command::Mirror(args) => mirror::run(args),
        Command::Gateway(args) => block_on_threads(gateway::workers(), gateway::run(args)),
        Command::Submit(args) => block_on(submit::run(args)),
        Command::Verify(args) => block_on(verify::run(args)),
        Command::Read(args) => unless_output_closed(block_on(read::run(args))),
        Command::Receipt(args) => unless_output_closed(block_on(receipt::run(args))),
        Command::Statement(args) => unless_output_closed(block_on(statement::run(args))),
        Command::Status(args) => unless_output_closed(block_on(status::run(args))),
        Command::Export(args) => block_on(export::run(args)),
        Command::ExportTables(command) => block_on(export::setup::run(command)),
        Command::Found(args) => found::run(args),
        Command::Charter(command) => unless_output_closed(block_on(charter::run(command))),
        Command::ViewKey(command) => view_key::run(command),
        Command::Clock(command) => clock::run(command),
        Command::Token(args) => token::run(args),
        Command::Fsck(args) => fsck::run(args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "tidelog", &mut script);
            unless_output_closed(io::stdout().write_all(&script).map_err(Into::into))
        }
    }
}

fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    block_on_threads(2, command)
}

fn block_on_threads(workers: usize, command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
    let result = runtime.block_on(command);
    // A thread may be stuck reading standard input, and nothing is lost by leaving it.
    runtime.shutdown_background();
    result
}

/// Piping a listing into `head` is no failure.
fn unless_output_closed(result: Result<()>) -> Result<()> {
    let closed = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result
        .or_else(|error| if error.downcast_ref().is_some_and(closed) { Ok(()) } else { Err(error) })
}
