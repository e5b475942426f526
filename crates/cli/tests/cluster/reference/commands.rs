//! The page of commands: what `--help` prints, with its lists as tables.

use std::process::Command;

use super::markdown::{heading, link, paragraph, table};

pub fn page() -> String {
    section("tidelog")
}

/// The section of `command`, and those of all commands below it.
fn section(command: &str) -> String {
    let mut program = Command::new(env!("CARGO_BIN_EXE_tidelog"));
    // Some builds wrap their help at the terminal's width.
    program.env_clear().env("COLUMNS", "10000");
    let output = program.args(command.split(' ').skip(1)).arg("--help").output();
    let help = String::from_utf8(output.unwrap().stdout).unwrap();
    let (about, rest) = help.split_once("\n\nUsage: ").unwrap();
    let (usage, lists) = rest.split_once("\n\n").unwrap();

    let mut text = heading(command.split(' ').count().max(2), command);
    text += &paragraph(&format!("{about}.\n\n```text\n{usage}\n```"));
    let mut below = String::new();
    for list in lists.split("\n\n") {
        let (title, lines) = list.split_once(":\n").unwrap();
        let mut rows = Vec::new();
        for (name, meaning) in entries(lines) {
            if ["help", "-h, --help"].contains(&name) {
                continue;
            }
            if title == "Commands" {
                let subcommand = format!("{command} {name}");
                below += &section(&subcommand);
                rows.push([link(&format!("`{name}`"), &subcommand), meaning]);
            } else {
                rows.push([format!("`{name}`"), meaning]);
            }
        }
        text += &table([&title.to_lowercase(), "meaning"], rows);
    }
    text + &below
}

/// Each name with its meaning, which clap puts on the next line if the names are long.
fn entries(lines: &str) -> Vec<(&str, String)> {
    let mut entries: Vec<(&str, String)> = Vec::new();
    for line in lines.lines() {
        if let Some(meaning) = line.strip_prefix("          ") {
            entries.last_mut().unwrap().1 += &format!(" {meaning}");
        } else {
            let (name, meaning) = line.trim().split_once("  ").unwrap_or((line.trim(), ""));
            entries.push((name, meaning.into()));
        }
    }
    entries
}
