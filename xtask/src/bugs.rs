//! Writes the index of journal/bugs.

use crate::steps::Outcome;
use std::{collections::BTreeMap, fs, io};

const FOLDER: &str = "journal/bugs";
const INDEX: &str = "README.md";

/// An entry is in the first area that has a word of its file's name, or failing that, of its title. `*` ends a stem.
const AREAS: [(&str, &str); 19] = [
    ("The project's own checks", "soak simulated seeds test bench"),
    ("Mirrors", "mirror* switch promote site target*"),
    ("Backups and standbys", "backup* restor* standby* chain tar"),
    ("Upgrades", "upgrade* format raise conversion"),
    ("Purges", "purge"),
    ("Forced recovery", "recover* forced rescue* given"),
    ("Security", "revoc* revoked certificate tls pem token authority access"),
    ("Clients and commands", "python forked client cp mv download command watch libcurl"),
    ("Versions, rules and expiry", "version* rule* expir* lifecycle null marker* suspen* calendar*"),
    ("S3", "s3 bucket* etag* completion* multipart rclone boto3 pyarrow sdk* cors xml signed presigned object*"),
    ("Clocks and dates", "clock* date* leap*"),
    ("Retries", "retr* repeat* resen* receipt* attempt* twice refusal"),
    ("Scans and changes", "scan* cursor point* listing* page feed"),
    ("Batches and moves", "batch* moved rename* intents prefix"),
    (
        "Old and replaced disks",
        "old predecessor* successor founder* founding forg* namesake* retired lone vouch* reboot* replaced rollback* joiner",
    ),
    ("Status and placement", "status healthy degraded drain* repair zone split* merge* route* can verify"),
    ("Storage and space", "disk* full journal index checkpoint* salvage scrub damage* delta room space pieces cleanup"),
    (
        "Replication, links and load",
        "leader* copy copies catch link* replica* node* range* memory slow overload* crowd* stall*",
    ),
    ("Single requests", "put* get delete edit write* upload* header head answer* stream reader"),
];

fn area_of(text: &str) -> Option<usize> {
    let text = text.to_lowercase();
    let words = Vec::from_iter(text.split(|letter: char| !letter.is_alphanumeric()));
    let occurs =
        |sign: &str| words.iter().any(|&it| sign.strip_suffix('*').map_or(it == sign, |stem| it.starts_with(stem)));
    AREAS.iter().position(|(_, signs)| signs.split(' ').any(occurs))
}

/// Each entry is a file's name and its title.
fn index_of(entries: &BTreeMap<String, String>) -> String {
    let mut areas = BTreeMap::<usize, String>::new();
    for (file, title) in entries {
        let area = area_of(file).or_else(|| area_of(title)).unwrap_or(AREAS.len());
        *areas.entry(area).or_default() += &format!("- [{title}]({file})\n");
    }
    let head = "# Bugs, by area\n\n`cargo xtask bugs` writes this page. It goes by the words in each entry's name, so look in the related areas too.\n";
    let section =
        |(area, list): (usize, String)| format!("\n## {}\n\n{list}", AREAS.get(area).map_or("Others", |it| it.0));
    head.to_owned() + &String::from_iter(areas.into_iter().map(section))
}

fn entries() -> io::Result<BTreeMap<String, String>> {
    let mut entries = BTreeMap::new();
    for file in fs::read_dir(FOLDER)? {
        let file = file?;
        let title = fs::read_to_string(file.path())?.lines().next().unwrap_or_default().trim_start_matches("# ").into();
        entries.insert(file.file_name().display().to_string(), title);
    }
    entries.remove(INDEX);
    Ok(entries)
}

pub fn write_index() -> Outcome {
    let written = entries().and_then(|entries| fs::write(format!("{FOLDER}/{INDEX}"), index_of(&entries)));
    written.map_err(|error| format!("indexing {FOLDER}: {error}"))
}

#[test]
fn an_entry_is_filed_by_its_name_or_else_by_its_title() {
    let entries = [("mirrored-rule.md", "A scan"), ("odd.md", "Scans broke"), ("pointless.md", "Z"), ("star.md", "Y")];
    let index = index_of(&entries.map(|(file, title)| (file.into(), title.into())).into());
    let sections = "\n## Mirrors\n\n- [A scan](mirrored-rule.md)\n\n## Scans and changes\n\n- [Scans broke](odd.md)\n\
                    - [Z](pointless.md)\n\n## Others\n\n- [Y](star.md)\n";
    assert!(index.ends_with(sections), "{index}");
}
