//! Refusing a secret that was given in the place of a path or a URL, before any message can quote it.

use anyhow::{Result, ensure};
use clap::{ArgMatches, Command, Parser, value_parser};
use tidelog_core::shows_secret;

const REMEDY: &str = "remedy: give a key by the path of its file, and a URL without a user or password. \
                      A token or a PIN goes in a file too, as for --token-file or `pin-source`";

/// Parses the command line and the environment. It exits as usual for help, and for any other mistake.
pub fn parse<T: Parser>() -> Result<T> {
    let mut command = hide_environment(T::command());
    let parsed = match command.try_get_matches_from_mut(std::env::args_os()) {
        Ok(matches) => check(&command, &matches).map(|()| T::from_arg_matches(&matches))?,
        Err(error) => Err(error),
    };
    parsed.or_else(|error| {
        ensure!(
            !shows_secret(&error.to_string()),
            "an argument holds a key or a password\n{REMEDY}"
        );
        error.exit()
    })
}

/// Help would show the value of each variable.
fn hide_environment(command: Command) -> Command {
    let hide = |arg: clap::Arg| {
        let takes_values = arg.get_action().takes_values();
        arg.hide_env_values(takes_values)
    };
    command.mut_args(hide).mut_subcommands(hide_environment)
}

fn check(command: &Command, matches: &ArgMatches) -> Result<()> {
    for arg in command.get_arguments() {
        let is_named = |ends: &[&str]| {
            let mut names = arg.get_value_names().into_iter().flatten();
            names.any(|name| ends.iter().any(|end| name.ends_with(end)))
        };
        let is_address = is_named(&["URL", "HOST:PORT", "VALIDATOR"]);
        let is_path = is_named(&["FILE"])
            || arg.get_value_parser().type_id() == value_parser!(std::path::PathBuf).type_id();
        let values = matches.try_get_raw(arg.get_id().as_str()).unwrap_or_default();
        for value in values.filter(|_| is_address || is_path).into_iter().flatten() {
            let value = value.to_string_lossy();
            // Each of our own key files has several lines.
            let is_secret =
                shows_secret(&value) || value.contains(if is_path { '\n' } else { '@' });
            ensure!(!is_secret, "{arg} holds a file's content or a password\n{REMEDY}");
        }
    }
    let inner =
        matches.subcommand().and_then(|(name, it)| Some((command.find_subcommand(name)?, it)));
    inner.map_or(Ok(()), |(command, matches)| check(command, matches))
}
