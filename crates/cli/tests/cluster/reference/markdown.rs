//! The few parts of Markdown that the reference needs. Each block begins with a blank line.

pub fn heading(level: usize, text: &str) -> String {
    paragraph(&format!("{} {text}", "#".repeat(level)))
}

/// Nothing, if `text` is empty.
pub fn paragraph(text: &str) -> String {
    if text.is_empty() { String::new() } else { format!("\n{text}\n") }
}

/// Nothing, if there are no `rows`.
pub fn table<const N: usize>(
    columns: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let line = |cells: [String; N]| {
        format!("| {} |\n", cells.map(|cell| one_line(&cell).replace('|', "\\|")).join(" | "))
    };
    let rows: String = rows.into_iter().map(line).collect();
    if rows.is_empty() {
        return rows;
    }
    format!("\n{}{}{rows}", line(columns.map(String::from)), line(columns.map(|_| "---".into())))
}

/// A link to a heading of the same page.
pub fn link(text: &str, heading: &str) -> String {
    let mut anchor = heading.to_lowercase().replace(' ', "-");
    anchor.retain(|it| it.is_alphanumeric() || "-_".contains(it));
    format!("[{text}](#{anchor})")
}

pub fn one_line(text: &str) -> String {
    text.split_whitespace().collect::<Vec<_>>().join(" ")
}
