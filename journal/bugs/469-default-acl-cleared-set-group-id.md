# A default ACL cleared its directory's set-group-ID bit

Found by an independent tester (a model). After `setfacl -d` by an owner outside the directory's group, new files got the wrong group.

`fuse_set_acl` sets `FUSE_SETXATTR_ACL_KILL_SGID` for both ACLs, but only the access ACL changes the mode. The mount now ignores the flag for the other.

`test_a_default_acl_keeps_the_set_group_id_bit` shows it.
