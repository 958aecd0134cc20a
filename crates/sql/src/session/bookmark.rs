//! What a statement can change in its session besides rows, so that a second try starts where the first did.

use std::sync::Arc;

use super::{Session, Transaction};
use crate::call::SequenceMark;
use crate::settings::{Isolation, Settings};

/// Whatever else a call changes, it sets [`super::Progress::acted`], and is not tried again.
pub struct Bookmark {
    settings: Arc<Settings>,
    changed_settings: Option<(Arc<Settings>, Arc<Settings>)>,
    sequences: SequenceMark,
    notices: usize,
    started: bool,
    now: i64,
    level: Isolation,
    read_only: bool,
}

impl Session {
    pub fn bookmark(&self) -> Bookmark {
        let Transaction { started, now, level, read_only, .. } = self.transaction;
        Bookmark {
            settings: self.settings.clone(),
            changed_settings: self.transaction.settings.clone(),
            sequences: self.sequences.mark(),
            notices: self.notices.len(),
            started,
            now,
            level,
            read_only,
        }
    }

    /// Also after a commit that failed, which has ended the transaction and undone its settings.
    pub fn return_to(&mut self, bookmark: &Bookmark) {
        let transaction = &mut self.transaction;
        (transaction.started, transaction.now) = (bookmark.started, bookmark.now);
        (transaction.level, transaction.read_only) = (bookmark.level, bookmark.read_only);
        transaction.settings.clone_from(&bookmark.changed_settings);
        self.settings = bookmark.settings.clone();
        self.sequences.return_to(&bookmark.sequences);
        self.notices.truncate(bookmark.notices);
    }
}
