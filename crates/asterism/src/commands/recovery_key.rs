//! `recovery-key`: gives a cluster directory the key that `init` creates since the report log exists.

use std::path::Path;

use anyhow::Result;

use crate::setup::layout;
use crate::setup::recovery_key::install_recovery_key;
use crate::terminal::print_line;

pub fn run_command(directory: &Path) -> Result<()> {
    if !install_recovery_key(directory)? {
        return print_line("Every node's config.toml has the recovery key already.");
    }
    print_line(format_args!(
        "Back up {}. Copy each node-N/config.toml to its machine, and restart the nodes one at a time.",
        directory.join(layout::RECOVERY_KEY_FILE).display()
    ))
}
