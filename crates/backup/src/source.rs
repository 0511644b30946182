//! Opens a backup of any kind, wherever it is, as a list of archives.

use crate::{
    archive::{self, EMPTY_BACKUP_BYTES, EMPTY_TAR_BYTES, Ending, Header, Listed, Reader, Saved, Summary, Value},
    foreign::{self, Naming},
    input::Input,
    listing::{self, Index, Line, Lines, Walk},
    manifest::{self, MANIFEST, Manifest, PLAN},
    members::{Members, is_zero},
    repository::Repository,
    span::Span,
    spool::{Recorder, Spool},
};
use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use oncekv_command::output::warn;
use std::{
    fs::File,
    io::{self, Cursor, Read},
    os::fd::AsFd,
    path::{Path, PathBuf},
    sync::Mutex,
};

/// What a backup is opened for.
#[derive(Clone, Copy, PartialEq)]
pub enum Use {
    /// And its listing too, if it has only changes.
    Values,
    /// As the backup before a new one.
    Listing,
    Both,
}

/// How backups are opened.
#[derive(Clone, Copy, Default)]
pub struct Settings<'a> {
    /// A file with a further certificate authority to trust, for a bucket.
    pub ca: Option<&'a Path>,
    pub naming: Naming,
    /// Whether to take what `tar` writes when it is given no files.
    pub takes_empty_archive: bool,
}

pub struct Backup {
    pub name: String,
    /// `None` in format 1, and in another program's archive.
    pub header: Option<Header>,
    /// One for each archive, in key order.
    pub spans: Vec<Span>,
    archives: Archives,
    /// One for each archive, unless it is one archive that was opened only for its values.
    endings: Vec<Ending>,
    /// Of a backup in one archive. A file's may be read only once it is needed.
    listing: Mutex<Option<Spool>>,
    /// Of the keys and of the kept versions, once a lone archive's listing has been read from its middle.
    indexes: [Mutex<Option<Index>>; 2],
    /// The [closing archive](Manifest::closing) of one in parts. It is read as a backup of changes that has the same header.
    pub closing: Option<Box<Backup>>,
    /// If this is a closing archive, the checksum of the parts before it.
    parts_checksum: Option<String>,
}

enum Archives {
    Parts(Repository, Vec<manifest::Part>),
    File {
        path: PathBuf,
        foreign: Option<foreign::Names>,
        _copy: Option<Spool>,
    },
    /// It can be read only once.
    Pipe(Box<Mutex<Option<Reader>>>),
}

fn members(path: &Path) -> Result<Members> {
    Ok(Members::new(Input::from_file(File::open(path)?)?))
}

/// To `tar`, zeros are an archive of nothing. They are far more likely to be a backup that has been wiped, unless they
/// are just as many as `tar` writes for no files, or as release 0.1 wrote for no keys.
fn refuse_zeros(mut input: Input, takes_empty_archive: bool) -> Result<Input> {
    if is_zero(&input.start) {
        let mut zeros = Vec::new();
        (&mut input).take(EMPTY_TAR_BYTES + 1).read_to_end(&mut zeros)?;
        ensure!(
            zeros.len() == EMPTY_BACKUP_BYTES || (takes_empty_archive && zeros.len() as u64 == EMPTY_TAR_BYTES),
            "it begins with zeros, so it has been overwritten or holds no files"
        );
        warn("The archive has only zeros, as one of no files does");
        input.give_back(&zeros);
    }
    Ok(input)
}

impl Backup {
    /// `-` is standard input.
    pub fn open(location: &Path, purpose: Use, settings: Settings) -> Result<Self> {
        let name = if location == "-" { "standard input".into() } else { location.display().to_string() };
        let mut backup = Self::unread(name);
        match Repository::is_at(location) {
            true => backup.open_parts(location, settings.ca),
            false => backup.open_archive(location, purpose, settings),
        }
        .with_context(|| backup.name.clone())?;
        Ok(backup)
    }

    fn unread(name: String) -> Self {
        Self {
            name,
            header: None,
            spans: vec![Span::default()],
            archives: Archives::Pipe(Box::default()),
            endings: Vec::new(),
            listing: Mutex::default(),
            indexes: Default::default(),
            closing: None,
            parts_checksum: None,
        }
    }

    pub fn in_parts(name: String, repository: &Repository, Manifest { header, parts, closing }: Manifest) -> Self {
        let of = |parts: Vec<manifest::Part>| Self {
            header: Some(header.clone()),
            spans: parts.iter().map(|part| part.span.clone()).collect(),
            endings: parts.iter().map(|part| part.ending.clone()).collect(),
            archives: Archives::Parts(repository.clone(), parts),
            ..Self::unread(name.clone())
        };
        let parts = of(parts);
        let closing = closing.map(|it| Box::new(Self { parts_checksum: Some(parts.checksum()), ..of(vec![it]) }));
        Self { closing, ..parts }
    }

    fn open_parts(&mut self, location: &Path, ca: Option<&Path>) -> Result<()> {
        let repository = Repository::open(location, ca)?;
        let Some(manifest) = repository.read_json::<Manifest>(MANIFEST)? else {
            ensure!(!repository.has(PLAN)?, "it has no {MANIFEST}; if it is unfinished, run its command again");
            bail!("it holds no backup");
        };
        manifest.header.check_format()?;
        manifest::check_spans(&manifest.parts)?;
        *self = Self::in_parts(self.name.clone(), &repository, manifest);
        Ok(())
    }

    fn open_archive(&mut self, location: &Path, purpose: Use, settings: Settings) -> Result<()> {
        let file =
            if location == "-" { io::stdin().as_fd().try_clone_to_owned()?.into() } else { File::open(location)? };
        let is_pipe = location == "-" || !file.metadata()?.is_file();
        let (recorder, input) = if is_pipe {
            let (recorder, pipe) = Recorder::new(file);
            (Some(recorder), Input::from_stream(pipe)?)
        } else {
            (None, Input::from_file(file)?)
        };
        let input = refuse_zeros(input, settings.takes_empty_archive)?;
        let is_ours = archive::begins_as_ours(&input.start);
        ensure!(is_ours || purpose == Use::Values, "it is not an archive that `oncekv backup` wrote");
        let (mut foreign, mut unread, mut copy) = (None, None, None);
        if is_ours {
            let reader = Reader::new(Members::new(input))?;
            self.header = reader.header.clone();
            let purpose = if purpose == Use::Values && !self.is_full() { Use::Both } else { purpose };
            match recorder {
                Some(recorder) if purpose == Use::Both => copy = Some(recorder.keep()?),
                other => other.into_iter().for_each(Recorder::stop),
            }
            match purpose {
                Use::Values => unread = Some(reader),
                Use::Listing if !is_pipe => self.read_ending(reader, Some(File::open(location)?))?,
                Use::Listing | Use::Both => self.read_ending(reader, None)?,
            }
        } else {
            copy = recorder.map(Recorder::keep).transpose()?;
            foreign = Some(foreign::Names::read(Members::new(input), settings.naming)?);
        }
        self.archives = match copy {
            None if is_pipe => Archives::Pipe(Box::new(Mutex::new(unread))),
            _ => Archives::File { path: copy.as_ref().map_or(location.into(), Spool::path), foreign, _copy: copy },
        };
        Ok(())
    }

    /// With its listing, unless the ending can be had from the file's last bytes.
    fn read_ending(&mut self, reader: Reader, file: Option<File>) -> Result<()> {
        let header =
            self.header.as_ref().context("it is from release 0.1, which kept no versions; no backup can follow it")?;
        let (listing, ending) = match file.map(|file| archive::ending_of_file(&file, header)).transpose()?.flatten() {
            Some(ending) => (None, ending),
            None => reader.listing().map(|(listing, ending)| (Some(listing), ending))?,
        };
        (self.listing, self.endings) = (listing.into(), vec![ending]);
        Ok(())
    }

    /// `None` unless it is another program's archive.
    pub fn foreign_names(&self) -> Option<&foreign::Names> {
        match &self.archives {
            Archives::File { foreign, .. } => foreign.as_ref(),
            _ => None,
        }
    }

    pub fn is_pipe(&self) -> bool {
        matches!(self.archives, Archives::Pipe(_))
    }

    pub fn is_closing(&self) -> bool {
        self.parts_checksum.is_some()
    }

    /// Whether it needs no archives before its own.
    pub fn is_full(&self) -> bool {
        self.follows_no_backup() && !self.is_closing()
    }

    pub fn follows_no_backup(&self) -> bool {
        self.header.as_ref().is_none_or(|header| header.since.is_none())
    }

    pub fn has_listing(&self) -> bool {
        !self.endings.is_empty()
    }

    /// That of the archive's scan, if it has one.
    pub fn point(&self, archive: usize) -> Option<&str> {
        self.endings[archive].point.as_deref()
    }

    /// Of all that it holds.
    pub fn checksum(&self) -> String {
        let endings = self.endings.iter().chain(self.closing.iter().flat_map(|closing| &closing.endings));
        endings.fold(self.parts_checksum.clone().unwrap_or_default(), |sum, ending| {
            archive::chained(&sum, &ending.checksum)
        })
    }

    /// No later than its point. A pipe's is not known beforehand.
    pub fn unix_ms(&self) -> Option<u64> {
        let from = humantime::parse_rfc3339(self.endings.iter().map(|ending| &ending.summary.from).min()?).ok()?;
        Some(from.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64)
    }

    pub fn has_points(&self) -> bool {
        self.endings.iter().any(|ending| ending.point.is_some())
    }

    pub fn listed(&self, archive: usize) -> Listed {
        self.endings[archive].listed
    }

    pub fn has_any(&self, listed: Listed) -> bool {
        self.endings.iter().any(|ending| ending.listed == listed)
    }

    /// The archives that have keys of the span, each with its part of that.
    pub fn archives_within(&self, span: &Span) -> Vec<(usize, Span)> {
        let first = self.spans.partition_point(|own| own.start <= span.start) - 1;
        let numbers = (first..self.spans.len()).take_while(|&number| self.spans[number].overlaps(span));
        numbers.map(|number| (number, self.spans[number].intersection(span))).collect()
    }

    pub fn is_in_parts(&self) -> bool {
        matches!(self.archives, Archives::Parts(..))
    }

    /// Reads and checks one archive. Only format 2 has a summary.
    pub fn each_value(&self, number: usize, each: impl FnMut(Saved, Value) -> Result<()>) -> Result<Option<Summary>> {
        let ending = match &self.archives {
            Archives::Pipe(reader) => {
                let reader = reader.lock().expect("nothing panics under this lock").take();
                reader.expect("a pipe is read once").each_value(each)
            }
            Archives::File { path, foreign: Some(names), .. } => {
                names.each_value(|| members(path), each).map(|()| None)
            }
            Archives::File { path, foreign: None, .. } => Reader::new(members(path)?)?.each_value(each),
            Archives::Parts(repository, parts) => {
                let part = &parts[number];
                let read = || {
                    let input = Input::from_stream(repository.read(&part.archive())?)?;
                    let reader = Reader::new(Members::new(input))?;
                    ensure!(
                        reader.header == self.header.as_ref().map(Header::of_part),
                        "it is a part of another backup"
                    );
                    let ending = reader.each_value(each)?;
                    // A command of release 0.4.0 that finishes the backup leaves these out.
                    let as_named = |own: Ending| {
                        if part.ending.id.is_some() { own } else { Ending { id: None, point: None, ..own } }
                    };
                    ensure!(
                        ending.clone().map(as_named).as_ref() == Some(&part.ending),
                        "it is not the archive that {MANIFEST} names"
                    );
                    Ok(ending)
                };
                read().with_context(|| part.archive())
            }
        };
        Ok(ending.with_context(|| self.name.clone())?.map(|ending| ending.summary))
    }

    fn listing_of(&self, number: usize) -> Result<Box<dyn Read>> {
        let Archives::Parts(repository, parts) = &self.archives else {
            let mut listing = self.listing.lock().expect("nothing panics under this lock");
            if let (None, Archives::File { path, .. }) = (&*listing, &self.archives) {
                let (spool, ending) = Reader::new(members(path)?)?.listing()?;
                ensure!(self.endings == [ending], "it has been replaced meanwhile");
                *listing = Some(spool);
            }
            return Ok(Box::new(listing.as_ref().expect("it was opened for its listing").open()?));
        };
        let (part, mut bytes) = (&parts[number], Vec::new());
        repository.read(&part.listing())?.read_to_end(&mut bytes)?;
        ensure!(manifest::listing_checksum(&bytes) == part.listing_checksum, "{} is damaged", part.listing());
        Ok(Box::new(Cursor::new(bytes)))
    }

    /// Those whose keys, or names, are within `span`.
    fn lines_of_kind(&self, archive: usize, is_kept: bool, span: Span) -> Result<Lines<'static>> {
        let all = || -> Result<Lines<'static>> {
            let lines = listing::lines(self.listing_of(archive).with_context(|| self.name.clone())?)?;
            Ok(Box::new(lines.filter_ok(move |line| line.is_kept == is_kept)))
        };
        let lines = if self.spans.len() > 1 || span.start.is_empty() {
            all()?
        } else {
            match &mut *self.indexes[usize::from(is_kept)].lock().expect("nothing panics under this lock") {
                Some(index) => index,
                none => none.insert(Index::new(all()?)?),
            }
            .lines_from(&span.start)?
        };
        let start = span.start.clone();
        let from_start = lines.skip_while(move |line| line.as_ref().is_ok_and(|line| line.key < start));
        Ok(Box::new(from_start.take_while(move |line| line.as_ref().map_or(true, |line| span.contains(&line.key)))))
    }

    /// Along all the kept versions of the span's keys.
    pub fn walk_versions(&self, span: &Span) -> Result<Walk<'_>> {
        let of_archive = |(archive, part): (usize, Span)| {
            let lines = self.lines_of_kind(archive, true, listing::kept_names(&part))?;
            anyhow::Ok(lines.filter_ok(move |line| part.contains(&line.client_key())))
        };
        let merged = move |neighbours: Vec<_>| {
            let each: Vec<_> = neighbours.into_iter().map(of_archive).try_collect()?;
            anyhow::Ok(each.into_iter().kmerge_by(|one: &Result<Line>, other: &Result<Line>| {
                one.as_ref().ok().map(|line| &line.key) < other.as_ref().ok().map(|line| &line.key)
            }))
        };
        let mut archives = self.archives_within(span);
        archives.retain(|(archive, _)| self.endings[*archive].listed_versions > 0);
        // Only across a bound with a zero byte are two archives' versions out of order.
        let groups = archives.chunk_by(|_, (_, next)| next.start.contains('\0')).map(Vec::from).collect_vec();
        Walk::new(groups.into_iter().map(merged).flatten_ok().map(Result::flatten))
    }

    /// The archive's own lines, for the keys within `span`.
    pub fn lines(&self, archive: usize, span: Span) -> Result<Lines<'static>> {
        self.lines_of_kind(archive, false, span)
    }
}
