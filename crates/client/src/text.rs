//! Text from a validator. It ends up in terminals and logs, where a control character could wipe a
//! line, forge another, or give a command.

use tidelog_api::{Overview, Status};

/// Longer than any honest reason.
const REASON_CHARACTERS: usize = 1000;

/// A validator's reason for a failure, as one harmless line.
pub fn reason(text: &str) -> String {
    text.chars().take(REASON_CHARACTERS).map(harmless).collect()
}

/// Makes all text in `status` harmless.
pub(crate) fn clean_status(status: &mut Status) {
    [&mut status.detail, &mut status.charter, &mut status.release].into_iter().for_each(clean);
    status.channels.iter_mut().for_each(|channel| clean(&mut channel.name));
    status.reloads.retain(|outcome, _| outcome.chars().all(|it| harmless(it) == it));
}

/// Makes all text in `overview` harmless.
pub(crate) fn clean_overview(overview: &mut Overview) {
    for member in overview.members.iter_mut().chain(&mut overview.mirrors) {
        clean(&mut member.name);
        clean(&mut member.contact);
        member.status.iter_mut().for_each(clean_status);
    }
}

fn clean(text: &mut String) {
    *text = text.chars().map(harmless).collect();
}

fn harmless(character: char) -> char {
    // These end a line, or turn the direction of what follows.
    let rearranges = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    if character.is_control() || rearranges { ' ' } else { character }
}
