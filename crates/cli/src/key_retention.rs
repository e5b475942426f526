//! The value of `--key-retention`, which `found`, `dev` and `charter draft` take.

use anyhow::{Result, anyhow};

/// The whole seconds of a time such as `72h`.
pub fn seconds(text: &str) -> Result<u32> {
    let time = humantime::parse_duration(text)?;
    let seconds =
        u32::try_from(time.as_secs()).ok().filter(|it| *it > 0 && time.subsec_nanos() == 0);
    seconds.ok_or_else(|| anyhow!("it must be whole seconds, from 1s to 136 years"))
}
