//! Where `tar -x` puts each key: never outside the current folder, and never where another key or its folder is.

use oncekv_api::encode;
use oncekv_command::is_plain_path;

/// The longest name that file systems take.
const NAME_BYTES: usize = 255;

#[derive(Default)]
pub struct Paths {
    /// The keys that were their own paths, and that the latest key begins with.
    files: Vec<String>,
}

impl Paths {
    /// Keys must come in order.
    pub fn of(&mut self, key: &str) -> String {
        while self.files.pop_if(|file| !key.starts_with(&file[..])).is_some() {}
        let is_inside_file = self.files.iter().any(|file| key[file.len()..].starts_with('/'));
        let is_name = |name: &str| name.len() <= NAME_BYTES && !name.contains(char::is_control);
        if is_plain_path(key)
            && key.split('/').all(is_name)
            && !is_inside_file
            && key.split('/').next() != Some(".oncekv")
        {
            self.files.push(key.into());
            return key.into();
        }
        format!(".oncekv/keys/{}", encoded(key))
    }
}

pub fn of_kept(key: &str, version: &str) -> String {
    format!(".oncekv/versions/{}/{}", encoded(key), encoded(version))
}

fn encoded(key: &str) -> String {
    // No encoded name has a `+`, so these folders are never another key's file.
    let name = encode(key).replace('/', "%2F").replace('.', "%2E");
    let pieces: Vec<_> = name.as_bytes().chunks(NAME_BYTES - 1).map(String::from_utf8_lossy).collect();
    pieces.join("+/")
}
