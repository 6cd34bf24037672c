# The stand-in destroyed versions, locked ones too

- **Found by:** an independent tester (a model).
- **How it showed:** Through a member that was frozen while versioning was enabled; by a multipart upload that began before; and after
  `--declare-lost` on the store that held the bucket's record.
- **Cause:** The table believed whatever the front said of versioning. A front trusted its settings for ever if it could not look again, a
  setting was acknowledged whoever had heard, and a bucket with no record got the defaults.
- **Fix:** A name that has versions is always changed as versioned. A setting gets 503 until every member has heard or a minute has passed,
  and no front writes by settings older than that. A completion takes the settings of its own time. A bucket with no record takes versioning
  and Object Lock from its objects.
- **Wrong guesses and what is left:** The guard in the table alone would not have kept an object from before versioning. With one copy, the
  other settings of a bucket go with its record, as any object on a lost disk does.
- **Test:** `a_setting_is_not_acknowledged_until_every_member_has_heard` in `crates/local-cloud/tests/store/copies/disks.rs`,
  `an_upload_in_parts_follows_the_settings_at_its_end` in `versions.rs`, and
  `a_store_that_is_declared_lost_takes_no_lock_off_the_others_versions` in `copies/single.rs`.
- **Cost:** While a member is away, a setting takes a minute to be acknowledged. While listings fail, all writes stop after a minute at
  most. Settings are looked up every 30 s in place of 60 (all reasoned).
