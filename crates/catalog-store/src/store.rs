//! A node's copy of the catalog.
//!
//! Statements plan from the copy, which is checked every second while it is in use. A name that is not found is
//! looked up afresh, and a table's tablets refuse a plan made for another version. But nothing would refuse an
//! old index, sequence, view or privilege, so only a copy that was checked lately is used (`sql/src/session/rights.rs`).

mod narrower;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use lg_catalog::{ADMIN, Catalog, DATABASE, Letters};
use lg_txn::{Gateway, Locking, Watched, Watchers};
use lg_types::warrant::{self, Warrant};
use lg_types::{KeyRange, Mode, Result, Span, error};
use tokio::sync::Notify;
use tokio::time::Instant;

use self::narrower::Narrower;
use crate::changes::{Update, read_since, read_version, save};
use crate::format::{self, FORMAT};
use crate::older::Upgrade;
use crate::rows::{Definitions, Section, TABLE, header, layout, number_in, start_of, version_in};
use crate::spell::{Spell, rights_differ};
use crate::trust::Trust;

const RECHECK: Duration = Duration::from_secs(1);

/// How long a statement waits for a catalog that cannot be read.
pub const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// One version of the catalog, and the plans made from it.
pub struct Known<Plans> {
    pub catalog: Arc<Catalog>,
    pub plans: Plans,
    narrower: Option<Narrower>,
    spell: Arc<Spell<Plans>>,
}

impl<Plans> Known<Plans> {
    /// The catalog for `txn`. If a table has gained columns since that took leases there, it goes on without them.
    pub fn catalog_for(&self, txn: &lg_txn::Session) -> &Arc<Catalog> {
        match &self.narrower {
            Some(Narrower { table, catalog }) if txn.bound_version(table.id) == Some(table.version) => {
                catalog
            }
            _ => &self.catalog,
        }
    }
}

pub struct Store<Plans> {
    pub(crate) gateway: Arc<Gateway>,
    upgrade: Upgrade,
    known: ArcSwap<Known<Plans>>,
    /// When the last successful check began. Held during a check, so that callers share them.
    checked: tokio::sync::Mutex<Option<Instant>>,
    in_use: Notify,
    /// `in_use` has been told since the last check began.
    marked: AtomicBool,
    trust: Trust,
}

impl<Plans: Default + Send + Sync + 'static> Store<Plans> {
    pub fn start(gateway: Arc<Gateway>, upgrade: Upgrade) -> Arc<Store<Plans>> {
        let ((checked, in_use, marked), trust) = (Default::default(), Trust::none());
        let store = Arc::new_cyclic(|store| {
            let (catalog, spell) = (Arc::new(Catalog::initial()), Arc::new(Spell::new(store.clone())));
            let known =
                ArcSwap::from_pointee(Known { catalog, plans: Plans::default(), narrower: None, spell });
            Store { gateway, upgrade, known, checked, in_use, marked, trust }
        });
        let converter = store.clone();
        tokio::spawn(async move {
            while let Err(error) = converter.convert().await {
                tracing::debug!(%error, "the catalog's format could not be brought up to date yet");
                tokio::time::sleep(RECHECK).await;
            }
        });
        let watcher = store.clone();
        tokio::spawn(async move {
            loop {
                watcher.in_use.notified().await;
                watcher.marked.store(false, Relaxed);
                if let Err(error) = watcher.refresh().await {
                    tracing::debug!(%error, "the catalog could not be checked");
                }
                tokio::time::sleep(RECHECK).await;
            }
        });
        store
    }

    pub fn known(&self) -> Guard<Arc<Known<Plans>>> {
        self.known.load()
    }

    pub fn is_current(&self, catalog: &Arc<Catalog>) -> bool {
        Arc::ptr_eq(&self.known.load().catalog, catalog)
    }

    pub fn is_trusted(&self) -> bool {
        self.trust.holds_at(self.trust.now()) && self.gateway.host.clock.latest() < self.trust.expiry()
    }

    /// [`Store::is_trusted`] for a statement that takes its rights from the copy, and so needs a [`warrant`].
    pub fn rely_on_rights(&self) -> bool {
        // In this order, so that the warrant is no newer than the trust.
        let (since, until, is_trusted) =
            (self.gateway.host.clock.latest(), self.trust.expiry(), self.is_trusted());
        if is_trusted {
            warrant::hold(|| Warrant { since, until, grounds: self.known().spell.clone() });
        }
        is_trusted
    }

    /// The catalog is about to change.
    pub fn end_trust(&self) {
        self.trust.end();
    }

    /// Has the copy checked soon.
    pub fn mark_in_use(&self) {
        // Every statement comes here, and only a read leaves the flag in every core's cache.
        if !self.marked.load(Relaxed) && !self.marked.swap(true, Relaxed) {
            self.in_use.notify_one();
        }
    }

    /// Brings the copy up to every change committed before this call.
    pub fn refresh(&self) -> impl Future<Output = Result<Arc<Catalog>>> {
        // The caller's warrant may be waiting for this.
        warrant::scope(self.refresh_unwarranted())
    }

    /// The same, for a statement that cannot do without.
    pub async fn check(&self) -> Result<()> {
        match tokio::time::timeout(CHECK_TIMEOUT, self.refresh()).await {
            Ok(Ok(_)) => Ok(()),
            _ => self.check_ever_read().and(Err(error!(
                SYSTEM_ERROR,
                "this node cannot read the catalog, so it cannot tell what names mean or what a role may do"
            ))),
        }
    }

    async fn refresh_unwarranted(&self) -> Result<Arc<Catalog>> {
        let (asked, clock) = (Instant::now(), &self.gateway.host.clock);
        let mut checked = self.checked.lock().await;
        if checked.is_none_or(|began| began <= asked) {
            let (began, time, check, mut txn) =
                (Instant::now(), clock.now(), self.trust.begin_check(clock), self.gateway.session(ADMIN));
            let Watched { row, may_trust } = self.gateway.watch(TABLE, header("version", 0).0).await?;
            let version =
                if row.is_some() { version_in(row.as_ref())? } else { read_version(&mut txn).await? };
            let (old, mut spell) = (self.known().catalog.clone(), self.known().spell.clone());
            if version != old.version || version == 0 && old.letters() != self.first()?.letters() {
                let catalog =
                    if version == 0 { self.first()?.into() } else { self.updated(&mut txn, &old).await? };
                // Until its trust expires, a change commits only once this node has been told.
                if clock.latest() >= self.trust.expiry() && rights_differ(&old, &catalog) {
                    spell = Arc::new(spell.next());
                }
                let narrower = Narrower::of(&catalog, &old, self.known().narrower.as_ref())
                    .filter(|own| self.gateway.may_offer_layout(own.table.id));
                self.known.store(Arc::new(Known {
                    catalog,
                    plans: Plans::default(),
                    narrower,
                    spell: spell.clone(),
                }));
            }
            spell.extend_to(time);
            *checked = Some(began);
            if may_trust {
                self.trust.renew(check);
            }
        }
        Ok(self.known().catalog.clone())
    }

    /// The catalog as `txn` sees it, given an `old` one that is just as it was committed.
    pub async fn updated(&self, txn: &mut lg_txn::Session, old: &Catalog) -> Result<Arc<Catalog>> {
        let catalog = match (read_since(txn, old.version).await?, old.clone()) {
            (Update::Changes(changes), old) => {
                self.gateway.host.blocking(move || format::apply(old, changes)).await
            }
            (Update::Whole(rows), _) => self.decode(rows).await,
        };
        catalog.map(Arc::new)
    }

    /// The catalog of a cluster that has stored none yet.
    fn first(&self) -> Result<Catalog> {
        let (mut first, letters) =
            (Catalog::initial(), Letters::usual_at(self.gateway.host.finalized_version()));
        first.put(first.with_letters(first.database(DATABASE)?, letters)?);
        Ok(first)
    }

    /// It passes over counters, and all that follows them.
    pub async fn decode(&self, mut rows: Definitions) -> Result<Catalog> {
        rows.split_off(&start_of(Section::Counters));
        let upgrade = self.upgrade;
        self.gateway.host.blocking(move || format::decode(rows, upgrade)).await
    }

    /// Saves a catalog of an older format in the present one, as its next change would.
    async fn convert(&self) -> Result<()> {
        let (mut txn, wait) = (self.gateway.session(ADMIN), lg_txn::Wait::For(RECHECK));
        let is_current = async || {
            let format = self.gateway.session(ADMIN).get(TABLE, header("format", 0).0).await?;
            number_in(format.as_ref()).map(|format| format.is_none_or(|format| format >= FORMAT))
        };
        if is_current().await? {
            return Ok(());
        }
        self.lock_definitions(&mut txn, wait).await?;
        let old = self.lock_version(&mut txn, wait).await?;
        // Every node tries.
        if !is_current().await? {
            let mut new = Catalog::clone(&old);
            new.version += 1;
            save(&mut txn, &old, &new).await?;
            txn.commit().await?;
            tracing::info!("the catalog has been converted to format {FORMAT}");
        }
        Ok(())
    }

    /// While the catalog cannot be read, the copy stays as it was last known. Fails if there is none yet.
    pub async fn try_refresh(&self) -> Result<()> {
        let is_fresh = matches!(tokio::time::timeout(2 * RECHECK, self.refresh()).await, Ok(Ok(_)));
        if is_fresh { Ok(()) } else { self.check_ever_read() }
    }

    pub fn check_ever_read(&self) -> Result<()> {
        if self.known().catalog.version > 0 {
            return Ok(());
        }
        Err(error!(SYSTEM_ERROR, "this node has not been able to read the catalog since it started"))
    }

    /// A node that has had no client has no copy to keep up.
    pub async fn refresh_if_loaded(&self) -> Result<()> {
        let loaded = self.checked.lock().await.is_some();
        if loaded { self.refresh().await.map(drop) } else { Ok(()) }
    }

    /// Gives a new cluster's catalog its layout.
    pub async fn initialize(&self) -> Result<()> {
        if self.known().catalog.version > 0 || self.refresh().await?.version > 0 {
            return Ok(());
        }
        let mut txn = self.gateway.session(ADMIN);
        let locking = Locking::new(Mode::Exclusive, lg_txn::Wait::For(RECHECK));
        match txn.lock(TABLE, vec![Span::Range(KeyRange::default())], locking).await {
            Ok(locked) if locked.rows.is_empty() => {
                txn.set_layout(TABLE.id, layout());
                let mut first = self.first()?;
                first.version = 1;
                for (key, row) in format::encode(&first)? {
                    txn.write(TABLE.id, key, Some(row))?;
                }
                txn.commit().await?;
            }
            // Another node came first, and its client may hold part of the catalog for long.
            Err(error) if error.state != lg_types::SqlState::LOCK_NOT_AVAILABLE => return Err(error),
            _ => drop(txn),
        }
        Box::pin(self.initialize()).await
    }

    /// Takes the lease under which definitions change, one transaction at a time. Its key has no row.
    pub async fn lock_definitions(&self, txn: &mut lg_txn::Session, wait: lg_txn::Wait) -> Result<()> {
        self.lock_header(txn, "definitions", wait).await
    }

    /// The same for taking rights away.
    pub async fn lock_rights(&self, txn: &mut lg_txn::Session, wait: lg_txn::Wait) -> Result<()> {
        self.lock_header(txn, "rights", wait).await
    }

    pub async fn unlock_definitions(&self, txn: &mut lg_txn::Session) -> Result<()> {
        txn.give_up_unwritten(TABLE.id, vec![header("definitions", 0).0], Default::default()).await
    }

    async fn lock_header(&self, txn: &mut lg_txn::Session, name: &str, wait: lg_txn::Wait) -> Result<()> {
        self.initialize().await?;
        let locking = Locking { wait, ..Locking::without_rows(Mode::Exclusive) };
        txn.lock(TABLE, vec![Span::Key(header(name, 0).0)], locking).await.map(drop)
    }

    /// Takes the lease that every commit of the catalog needs, and returns the catalog as it then is.
    pub async fn lock_version(&self, txn: &mut lg_txn::Session, wait: lg_txn::Wait) -> Result<Arc<Catalog>> {
        self.initialize().await?;
        let locked = txn
            .lock(TABLE, vec![Span::Key(header("version", 0).0)], Locking::new(Mode::Exclusive, wait))
            .await?;
        let catalog = self.known().catalog.clone();
        if catalog.version == version_in(locked.rows.first().map(|(_, row)| row))? {
            Ok(catalog)
        } else {
            self.refresh().await
        }
    }
}

/// Call with the lease of [`Store::lock_version`]. Until the transaction ends, no check makes a node trust its copy.
pub async fn bar_trust(txn: &mut lg_txn::Session) -> Result<Watchers> {
    txn.bar_watchers(TABLE, header("version", 0).0).await
}
