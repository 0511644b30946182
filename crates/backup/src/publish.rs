//! Gives a finished file its name, unless another has that name already.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::Path,
};
use tempfile::NamedTempFile;

/// `file` must be in the same folder as `path`. False if that is taken. Otherwise both are durable when it returns.
pub fn publish_new(file: NamedTempFile, path: &Path) -> io::Result<bool> {
    file.as_file().sync_all()?;
    let folder = File::open(file.path().parent().expect("a file is in a folder"))?;
    // This renames without replacing, or else makes a hard link.
    let is_new = match file.persist_noclobber(path) {
        Ok(_) => true,
        Err(failed) if failed.error.kind() == ErrorKind::AlreadyExists => false,
        // Some file systems can do neither, such as exFAT through FUSE. They refuse in many different words.
        Err(failed) => rename_in_turn(failed.file, &folder, path)?,
    };
    folder.sync_all()?;
    Ok(is_new)
}

fn rename_in_turn(file: NamedTempFile, folder: &File, path: &Path) -> io::Result<bool> {
    folder.lock()?;
    if fs::exists(path)? {
        return Ok(false);
    }
    file.persist(path)?;
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{io::Write, thread};

    #[test]
    fn with_plain_renames_one_of_many_gets_the_name() {
        let folder = tempfile::tempdir().unwrap();
        for round in 0..50 {
            let path = folder.path().join(round.to_string());
            let publish = |number: u8| {
                let mut file = NamedTempFile::new_in(&folder).unwrap();
                file.write_all(&[number]).unwrap();
                rename_in_turn(file, &File::open(&folder).unwrap(), &path).unwrap().then_some(number)
            };
            let winners: Vec<u8> = thread::scope(|scope| {
                let threads: Vec<_> = (0..8).map(|number| scope.spawn(move || publish(number))).collect();
                threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
            });
            assert_eq!(fs::read(&path).unwrap(), winners);
        }
    }
}
