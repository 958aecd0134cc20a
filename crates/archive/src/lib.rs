//! The nodes' side of an archive (docs/formats/archive.md): they copy segments' files to it and from it, all at once.
//!
//! `location`, `archive` and `resend` reach the files, and `contents` lists a backup's. `copy_out`, `copy_in` and `check` share the work among
//! `workers`, as `changes` does for the `rounds` between backups. Their files have `sections`, lie where `layout` says,
//! and are summed up by `folds`. `listing` finds a round, `dates` a moment, and `stop` marks the end.
//! `graft` adds a backup's definitions to a cluster's.
//! The commands, in `lg_backup`, do the rest.

mod archive;
mod changes;
mod check;
mod contents;
mod copy_in;
mod copy_out;
mod dates;
mod folds;
mod graft;
mod layout;
mod listing;
mod location;
mod renumber;
mod resend;
mod rounds;
mod sealed;
mod sections;
mod stop;
mod workers;

pub use archive::{Archive, KEYS_REFUSED, LABEL, Label, Stored};
pub use changes::{CopyChanges, Follow};
pub use check::check_on_nodes;
pub use contents::{Contents, DATA, Piece, folder};
pub use copy_in::{CopyIn, Restore};
pub use copy_out::{Backup, CopyOut};
pub use graft::{Graft, OTHER_LOCALE, OneTable};
pub use layout::{CHANGES, FOLDS, Period, ROUNDS, hour_folder, start_of};
pub use listing::Rounds;
pub use location::Location;
pub use rounds::{Mark, Round, Span};
pub use sealed::{seal, seal_at, unseal};
pub use sections::Section;
pub use stop::note_missed_stop;
pub use workers::{Cluster, Job, Way, serve};
