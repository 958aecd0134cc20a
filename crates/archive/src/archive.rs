//! Reads and writes an archive's files, each of which is there whole or not at all.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use lg_types::{Error, Result, SqlState, error};
use object_store::path::Path;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt, PutMode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Location;
use crate::resend::{PATIENCE, has_code};

pub const LABEL: &str = "archive.json";
/// In the message of a failure that only other keys would end.
pub const KEYS_REFUSED: &str = "S3 refuses the keys, which have expired or are wrong";
const CODES_OF_BAD_KEYS: [&str; 6] = [
    "ExpiredToken",
    "InvalidAccessKeyId",
    "InvalidToken",
    "InvalidTokenId",
    "SignatureDoesNotMatch",
    "TokenRefreshRequired",
];

/// Says that a place is an archive, and whose.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Label {
    pub id: String,
    pub cluster: String,
}

pub struct Archive {
    pub location: Location,
    store: Box<dyn ObjectStore>,
    /// A file that is there for as long as the location leads to this archive.
    pub landmark: Option<String>,
}

/// Names a file, and tells it from any other.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    pub path: String,
    pub bytes: u64,
    pub crc: u32,
}

impl Stored {
    pub(crate) fn new(path: String, bytes: &[u8]) -> Stored {
        Stored { path, bytes: bytes.len() as u64, crc: crc32fast::hash(bytes) }
    }

    pub(crate) fn check(&self, bytes: Bytes) -> Result<Bytes> {
        let is_sound = bytes.len() as u64 == self.bytes && crc32fast::hash(&bytes) == self.crc;
        if is_sound { Ok(bytes) } else { Err(self.damaged()) }
    }

    pub fn missing(&self) -> Error {
        error!(DATA_CORRUPTED, "the archive lacks the file {}", self.path)
    }

    pub fn damaged(&self) -> Error {
        damaged(&self.path)
    }
}

impl Archive {
    /// A server that refuses fails a request within seconds, as its address may be mistyped.
    pub async fn open(location: &Location) -> Result<Archive> {
        Archive::connect(location, false).await
    }

    /// For a location that the command has reached, so that a refusal is only an outage.
    pub(crate) async fn open_patiently(location: &Location) -> Result<Archive> {
        Archive::connect(location, true).await
    }

    async fn connect(location: &Location, is_known: bool) -> Result<Archive> {
        let own = location.clone();
        // Even resolving a path waits for a volume that hangs.
        let connect = move || own.connect(is_known).map_err(|cause| failure(&own, with_root(&*cause)));
        let store = tokio::task::spawn_blocking(connect).await.map_err(Error::internal)??;
        Ok(Archive { location: location.clone(), store, landmark: None })
    }

    /// `None` if the file is missing.
    async fn ask<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> Result<Option<T>> {
        let mut request = std::pin::pin!(request);
        // One long timeout would also end a request that was only left unpolled.
        for _ in 0..3 {
            match tokio::time::timeout(PATIENCE, &mut request).await {
                Ok(Ok(answer)) => return Ok(Some(answer)),
                Ok(Err(object_store::Error::NotFound { .. })) => return Ok(None),
                Ok(Err(cause)) => return Err(failure(&self.location, cause)),
                Err(_) => {}
            }
        }
        Err(failure(&self.location, "it does not answer"))
    }

    async fn change<T>(&self, request: impl Future<Output = object_store::Result<T>>) -> Result<T> {
        self.ask(request).await?.ok_or_else(|| failure(&self.location, "it does not exist"))
    }

    /// While its volume is not mounted, a directory's path leads to the disk beneath, where writes succeed too.
    async fn check_mounted(&self) -> Result<()> {
        if let (Location::Directory(_), Some(landmark)) = (&self.location, &self.landmark)
            && self.ask(self.store.head(&landmark.as_str().into())).await?.is_none()
        {
            return Err(failure(
                &self.location,
                format!("it no longer has {landmark}: is its volume mounted?"),
            ));
        }
        Ok(())
    }

    async fn while_mounted<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        self.check_mounted().await?;
        let outcome = work.await;
        self.check_mounted().await.and(outcome)
    }

    /// The volume may have gone and come back during a write.
    async fn check_arrived(&self, path: &str) -> Result<()> {
        if matches!(self.location, Location::Directory(_)) && !self.has(path).await? {
            return Err(failure(&self.location, format!("it lacks {path}, which was just written")));
        }
        Ok(())
    }

    pub async fn has(&self, path: &str) -> Result<bool> {
        Ok(match self.location {
            Location::Directory(_) => {
                self.while_mounted(self.ask(self.store.head(&path.into()))).await?.is_some()
            }
            // The answer to a HEAD has no body, and so would not say why it was refused.
            Location::S3(_) => self.get(path).await?.is_some(),
        })
    }

    pub async fn get(&self, path: &str) -> Result<Option<Bytes>> {
        self.while_mounted(self.ask(async { self.store.get(&path.into()).await?.bytes().await })).await
    }

    pub async fn read(&self, file: &Stored) -> Result<Bytes> {
        file.check(self.get(&file.path).await?.ok_or_else(|| file.missing())?)
    }

    /// Of a file that must have `size` bytes.
    pub(crate) async fn read_range(&self, file: &Stored, size: u64, range: Range<u64>) -> Result<Bytes> {
        let (path, part) = (&Path::from(&*file.path), Some(range).filter(|range| *range != (0..size)));
        let get = async {
            match self.store.get_opts(path, GetOptions::new().with_range(part.clone())).await {
                Ok(found) if found.meta.size == size => found.bytes().await.map(Some),
                // A range beyond a file's end is refused.
                Err(cause) if part.is_none() || self.store.head(path).await?.size == size => Err(cause),
                _ => Ok(None),
            }
        };
        self.while_mounted(self.ask(get)).await?.ok_or_else(|| file.missing())?.ok_or_else(|| file.damaged())
    }

    pub async fn decode<T: DeserializeOwned>(&self, file: &Stored) -> Result<T> {
        postcard::from_bytes(&self.read(file).await?).map_err(|_| file.damaged())
    }

    /// Returns once it is durable.
    pub async fn write(&self, path: String, bytes: Bytes) -> Result<Stored> {
        let file = Stored::new(path, &bytes);
        self.while_mounted(self.change(self.store.put(&file.path.as_str().into(), bytes.into()))).await?;
        self.check_arrived(&file.path).await.map(|()| file)
    }

    pub async fn encode(&self, path: String, value: &impl Serialize) -> Result<Stored> {
        self.write(path, postcard::to_stdvec(value).map_err(Error::internal)?.into()).await
    }

    /// As [`Archive::write`], but returns `false` if another file has that name.
    pub async fn create(&self, path: &str, bytes: Bytes) -> Result<bool> {
        let put = async {
            match self.store.put_opts(&path.into(), bytes.clone().into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                put => put.map(|_| true),
            }
        };
        if self.while_mounted(self.change(put)).await? {
            return self.check_arrived(path).await.map(|()| true);
        }
        // A retry may have met its own first try.
        Ok(self.get(path).await? == Some(bytes))
    }

    /// The path and size of each file in or beneath `folder`, in any order.
    pub fn list(&self, folder: &str) -> BoxStream<'_, Result<(String, u64)>> {
        let files = self.store.list(Some(&folder.into())).map_ok(|file| (file.location.into(), file.size));
        let check = || stream::once(self.check_mounted()).try_filter_map(|()| std::future::ready(Ok(None)));
        check().chain(files.map_err(|cause| failure(&self.location, cause))).chain(check()).boxed()
    }

    /// The name of each thing that lies directly in `folder`.
    pub(crate) async fn folders(&self, folder: &str) -> Result<BTreeSet<String>> {
        let found =
            self.while_mounted(self.change(self.store.list_with_delimiter(Some(&folder.into())))).await?;
        let paths = found.common_prefixes.iter().chain(found.objects.iter().map(|file| &file.location));
        Ok(paths
            .filter_map(|path| Some(path.prefix_match(&folder.into())?.next()?.as_ref().into()))
            .collect())
    }

    /// Some may be gone already.
    pub async fn delete(&self, paths: Vec<String>) -> Result<()> {
        let mut outcomes =
            self.store.delete_stream(stream::iter(paths).map(|path| Ok(Path::parse(path)?)).boxed());
        while self.ask(outcomes.try_next()).await? != Some(None) {}
        Ok(())
    }
}

pub(crate) fn unless_damaged<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(flaw) if flaw.state == SqlState::DATA_CORRUPTED => Ok(None),
        outcome => outcome.map(Some),
    }
}

pub(crate) fn damaged(path: &str) -> Error {
    error!(DATA_CORRUPTED, "the archive's file {path} is damaged, or has been replaced")
}

/// A client that cannot be built says why only in its innermost error.
fn with_root(cause: &(dyn std::error::Error + 'static)) -> String {
    let (text, root) = (cause.to_string(), std::iter::successors(cause.source(), |own| own.source()).last());
    match root.map(ToString::to_string) {
        Some(root) if !text.contains(&root) => format!("{text}: {root}"),
        _ => text,
    }
}

fn failure(location: &Location, cause: impl Display) -> Error {
    let cause = location.without_secrets(cause.to_string());
    match has_code(&cause, &CODES_OF_BAD_KEYS) {
        true => error!(IO_ERROR, "cannot use the archive {location}: {KEYS_REFUSED}: {cause}"),
        false => error!(IO_ERROR, "cannot use the archive {location}: {cause}"),
    }
}
