# Ceph's s3-tests

`test_s3.py` and `test_headers.py` of ceph/s3-tests at 5b39871 ran whole against `vulcan cluster up --s3`, with boto3 1.43. **231 passed, 561 failed, 2 had
errors in their setup, and 94 were skipped.** The suite creates a bucket for each test, so a pytest hook added each one to the configuration, with mode 0700 for
the main user, and sent SIGHUP. The suite's cleanup was disabled. The files for IAM, STS, SNS, S3 Select and S3 Control were not run.

The first run showed one fault of the gateway: `CreateBucket` accepted a request for object lock. Five fewer tests pass since it refuses that. The reasons
below were assigned by each test's name and first error, and about twenty unclear cases by their tracebacks.

**Server-side encryption is not supported** (132). bucket_policy_put_obj_s3_incorrect_algo_sse_s3, copy_enc (60), copy_part_enc (15),
delete_bucket_encryption_kms, delete_bucket_encryption_s3, encrypted_transfer_13b, encrypted_transfer_1MB, encrypted_transfer_1b,
encrypted_transfer_1kb, encryption_key_no_sse_c, encryption_sse_c_deny_algo_with_bucket_policy, encryption_sse_c_enforced_with_bucket_policy,
encryption_sse_c_invalid_md5, encryption_sse_c_method_head, encryption_sse_c_multipart_bad_download, encryption_sse_c_multipart_invalid_chunks_1,
encryption_sse_c_multipart_invalid_chunks_2, encryption_sse_c_multipart_upload, encryption_sse_c_other_key, encryption_sse_c_present,
encryption_sse_c_unaligned_multipart_upload, get_bucket_encryption_kms, get_bucket_encryption_s3, get_sse_c_encrypted_object_attributes,
multipart_sse_c_get_part, non_multipart_sse_c_get_part, put_bucket_encryption_kms, put_bucket_encryption_s3, put_obj_enc_conflict_bad_enc_kms,
put_obj_enc_conflict_c_kms, put_obj_enc_conflict_c_s3, put_obj_enc_conflict_s3_kms, sse_kms_default_post_object_authenticated_request,
sse_kms_default_upload_1b, sse_kms_default_upload_1kb, sse_kms_default_upload_1mb, sse_kms_default_upload_8mb, sse_kms_method_head,
sse_kms_multipart_invalid_chunks_1, sse_kms_multipart_invalid_chunks_2, sse_kms_multipart_upload, sse_kms_not_declared, sse_kms_present,
sse_kms_read_declare, sse_kms_transfer_13b, sse_kms_transfer_1MB, sse_kms_transfer_1b, sse_kms_transfer_1kb, sse_s3_default_method_head,
sse_s3_default_multipart_upload, sse_s3_default_post_object_authenticated_request, sse_s3_default_upload_1b, sse_s3_default_upload_1kb,
sse_s3_default_upload_1mb, sse_s3_default_upload_8mb, sse_s3_encrypted_upload_1b, sse_s3_encrypted_upload_1kb, sse_s3_encrypted_upload_1mb,
sse_s3_encrypted_upload_8mb.

**ACL calls and ownership controls are not supported** (106). access_bucket_private_object_private, access_bucket_private_object_publicread,
access_bucket_private_object_publicreadwrite, access_bucket_private_objectv2_private, access_bucket_private_objectv2_publicread,
access_bucket_private_objectv2_publicreadwrite, access_bucket_publicread_object_private, access_bucket_publicread_object_publicread,
access_bucket_publicread_object_publicreadwrite, access_bucket_publicreadwrite_object_private, access_bucket_publicreadwrite_object_publicread,
access_bucket_publicreadwrite_object_publicreadwrite, bucket_acl_canned, bucket_acl_canned_authenticatedread, bucket_acl_canned_during_create,
bucket_acl_canned_private_to_private, bucket_acl_canned_publicreadwrite, bucket_acl_default, bucket_acl_grant_email, bucket_acl_grant_email_not_exist,
bucket_acl_grant_nonexist_user, bucket_acl_grant_userid_fullcontrol, bucket_acl_grant_userid_read, bucket_acl_grant_userid_readacp,
bucket_acl_grant_userid_write, bucket_acl_grant_userid_writeacp, bucket_acl_revoke_all, bucket_concurrent_set_canned_acl,
bucket_create_delete_bucket_ownership, bucket_create_special_key_names, bucket_header_acl_grants, bucket_list_objects_anonymous,
bucket_list_return_data, bucket_listv2_objects_anonymous, bucket_put_bad_canned_acl, bucket_recreate_new_acl, bucket_recreate_overwrite_acl,
cors_header_option, cors_origin_response, cors_origin_wildcard, cors_presigned_get_object, cors_presigned_get_object_tenant,
cors_presigned_get_object_tenant_v2, cors_presigned_get_object_v2, cors_presigned_put_object, cors_presigned_put_object_tenant,
cors_presigned_put_object_tenant_v2, cors_presigned_put_object_tenant_with_acl, cors_presigned_put_object_v2, cors_presigned_put_object_with_acl,
create_bucket_bucket_owner_enforced, create_bucket_bucket_owner_preferred, create_bucket_no_ownership_controls, create_bucket_object_writer,
expected_bucket_owner, get_tags_acl_public, ignore_public_acls, list_multipart_upload_owner, object_acl, object_acl_canned,
object_acl_canned_authenticatedread, object_acl_canned_bucketownerfullcontrol, object_acl_canned_bucketownerread, object_acl_canned_during_create,
object_acl_canned_publicreadwrite, object_acl_create_contentlength_none, object_acl_default, object_acl_full_control_verify_attributes,
object_acl_full_control_verify_owner, object_acl_read, object_acl_readacp, object_acl_write, object_acl_writeacp, object_anon_put_write_access,
object_copy_canned_acl, object_copy_not_owned_object_bucket, object_delete_key_bucket_gone, object_header_acl_grants,
object_presigned_put_object_with_acl_tenant, object_raw_authenticated, object_raw_authenticated_bucket_acl, object_raw_authenticated_bucket_gone,
object_raw_authenticated_object_acl, object_raw_authenticated_object_gone, object_raw_get, object_raw_get_bucket_acl, object_raw_get_bucket_gone,
object_raw_get_object_acl, object_raw_get_object_gone, object_raw_get_x_amz_expires_not_expired, object_raw_get_x_amz_expires_not_expired_tenant,
object_raw_get_x_amz_expires_out_max_range, object_raw_get_x_amz_expires_out_positive_range, object_raw_get_x_amz_expires_out_range_zero,
post_object_anonymous_request, post_object_authenticated_no_content_type, post_object_authenticated_request_bad_access_key,
post_object_set_invalid_success_code, post_object_set_success_code, post_object_success_redirect_action, post_object_tags_anonymous_request,
put_bucket_acl_grant_group_read, put_bucket_ownership_bucket_owner_enforced, put_bucket_ownership_bucket_owner_preferred,
put_bucket_ownership_object_writer, put_tags_acl_public.

**Versioning is not supported** (51). bucket_list_return_data_versioning, delete_marker_expiration, delete_marker_suspended, delete_marker_versioned,
delete_object_current_if_match, delete_object_current_if_match_last_modified_time, delete_object_current_if_match_size,
delete_object_version_if_match, delete_object_version_if_match_last_modified_time, delete_object_version_if_match_size,
delete_objects_current_if_match, delete_objects_current_if_match_last_modified_time, delete_objects_current_if_match_size,
delete_objects_version_if_match, delete_objects_version_if_match_last_modified_time, delete_objects_version_if_match_size,
get_versioned_object_attributes, multipart_copy_versioned, multipart_put_current_object_if_match, multipart_put_current_object_if_none_match,
object_copy_versioned_bucket, object_copy_versioned_url_encoding, object_copy_versioning_multipart_upload, object_put_acl_mtime,
put_current_object_if_match, put_current_object_if_none_match, put_object_current_if_match, versioned_concurrent_object_create_and_remove,
versioned_concurrent_object_create_concurrent_remove, versioned_object_acl, versioned_object_acl_no_version_specified,
versioning_bucket_atomic_upload_return_version_id, versioning_bucket_create_suspend, versioning_bucket_multipart_upload_return_version_id,
versioning_concurrent_multi_object_delete, versioning_copy_obj_version, versioning_multi_object_delete, versioning_multi_object_delete_with_marker,
versioning_multi_object_delete_with_marker_create, versioning_obj_create_overwrite_multipart, versioning_obj_create_read_remove,
versioning_obj_create_read_remove_head, versioning_obj_create_versions_remove_all, versioning_obj_create_versions_remove_special_names,
versioning_obj_list_marker, versioning_obj_plain_null_version_overwrite, versioning_obj_plain_null_version_overwrite_suspended,
versioning_obj_plain_null_version_removal, versioning_obj_suspend_versions, versioning_obj_suspended_copy, versioning_stack_delete_merkers.

**Policies and public access blocks are not supported** (44). block_public_object_canned_acls, block_public_policy,
block_public_policy_with_principal, block_public_put_bucket_acls, block_public_restrict_public_buckets, bucket_policy, bucket_policy_acl,
bucket_policy_allow_notprincipal, bucket_policy_another_bucket, bucket_policy_different_tenant, bucket_policy_get_obj_acl_existing_tag,
bucket_policy_get_obj_existing_tag, bucket_policy_get_obj_tagging_existing_tag, bucket_policy_multipart, bucket_policy_put_obj_acl,
bucket_policy_put_obj_copy_source, bucket_policy_put_obj_copy_source_meta, bucket_policy_put_obj_grant, bucket_policy_put_obj_kms_noenc,
bucket_policy_put_obj_kms_s3, bucket_policy_put_obj_request_obj_tag, bucket_policy_put_obj_s3_kms, bucket_policy_put_obj_s3_noenc,
bucket_policy_put_obj_tagging_existing_tag, bucket_policy_set_condition_operator_end_with_IfExists, bucket_policy_tenanted_bucket,
bucket_policy_upload_part_copy, bucketv2_policy, bucketv2_policy_acl, bucketv2_policy_another_bucket, delete_tags_obj_public,
get_authpublic_acl_bucket_policy_status, get_bucket_policy_status, get_nonpublicpolicy_acl_bucket_policy_status,
get_nonpublicpolicy_principal_bucket_policy_status, get_public_acl_bucket_policy_status, get_public_block_deny_bucket_policy,
get_publicpolicy_acl_bucket_policy_status, get_undefined_public_block, head_object_404_with_policy_prefix, multipart_upload_on_a_bucket_with_policy,
put_get_delete_public_block, put_public_block, set_get_del_bucket_policy.

**Bucket logging is not supported** (39). bucket_logging_bucket_acl_required, bucket_logging_bucket_auth_type, bucket_logging_copy_objects,
bucket_logging_copy_objects_bucket, bucket_logging_copy_objects_bucket_versioned, bucket_logging_copy_objects_versioned,
bucket_logging_delete_objects, bucket_logging_delete_objects_versioned, bucket_logging_get_objects, bucket_logging_get_objects_versioned,
bucket_logging_head_objects, bucket_logging_head_objects_versioned, bucket_logging_mpu_copy, bucket_logging_mpu_copy_versioned, bucket_logging_mpu_s,
bucket_logging_mpu_versioned_s, bucket_logging_mtime, bucket_logging_multi_delete, bucket_logging_multi_delete_versioned,
bucket_logging_multiple_prefixes, bucket_logging_object_acl_required, bucket_logging_owner, bucket_logging_partitioned_key,
bucket_logging_permission_change_s, bucket_logging_put_concurrency, bucket_logging_put_objects, bucket_logging_put_objects_versioned,
bucket_logging_request_id, bucket_logging_requester_assumed_role, bucket_logging_simple_key, bucket_logging_single_prefix, put_bucket_logging,
put_bucket_logging_account_s, put_bucket_logging_errors, put_bucket_logging_permissions, put_bucket_logging_policy_wildcard,
put_bucket_logging_policy_wildcard_objects, put_bucket_logging_tenant_s, rm_bucket_logging.

**Object lock is not supported** (38). object_lock_changing_mode_from_compliance, object_lock_changing_mode_from_governance_with_bypass,
object_lock_changing_mode_from_governance_without_bypass, object_lock_delete_multipart_object_with_legal_hold_on,
object_lock_delete_multipart_object_with_retention, object_lock_delete_object_with_legal_hold_off, object_lock_delete_object_with_legal_hold_on,
object_lock_delete_object_with_retention, object_lock_delete_object_with_retention_and_marker, object_lock_get_legal_hold,
object_lock_get_legal_hold_invalid_bucket, object_lock_get_obj_lock, object_lock_get_obj_metadata, object_lock_get_obj_retention,
object_lock_get_obj_retention_invalid_bucket, object_lock_get_obj_retention_iso8601, object_lock_multi_delete_object_with_retention,
object_lock_put_legal_hold, object_lock_put_legal_hold_invalid_bucket, object_lock_put_legal_hold_invalid_status, object_lock_put_obj_lock,
object_lock_put_obj_lock_enable_after_create, object_lock_put_obj_lock_invalid_bucket, object_lock_put_obj_lock_invalid_days,
object_lock_put_obj_lock_invalid_mode, object_lock_put_obj_lock_invalid_status, object_lock_put_obj_lock_invalid_years,
object_lock_put_obj_lock_with_days_and_years, object_lock_put_obj_retention, object_lock_put_obj_retention_increase_period,
object_lock_put_obj_retention_invalid_bucket, object_lock_put_obj_retention_invalid_mode, object_lock_put_obj_retention_override_default_retention,
object_lock_put_obj_retention_shorten_period, object_lock_put_obj_retention_shorten_period_bypass, object_lock_put_obj_retention_versionid,
object_lock_suspend_versioning, object_lock_uploading_obj.

**Lifecycle rules are not supported** (35). lifecycle_delete, lifecycle_deletemarker_expiration, lifecycle_deletemarker_expiration_with_days_tag,
lifecycle_expiration, lifecycle_expiration_date, lifecycle_expiration_days0, lifecycle_expiration_header_and_tags_head,
lifecycle_expiration_header_head, lifecycle_expiration_header_put, lifecycle_expiration_header_tags_head, lifecycle_expiration_newer_noncurrent,
lifecycle_expiration_noncur_tags1, lifecycle_expiration_size_gt, lifecycle_expiration_size_lt, lifecycle_expiration_tags1, lifecycle_expiration_tags2,
lifecycle_expiration_versioned_tags2, lifecycle_expiration_versioning_enabled, lifecycle_get, lifecycle_get_no_id, lifecycle_id_too_long,
lifecycle_invalid_status, lifecycle_multipart_expiration, lifecycle_noncur_expiration, lifecycle_same_id, lifecycle_set, lifecycle_set_date,
lifecycle_set_deletemarker, lifecycle_set_empty_filter, lifecycle_set_filter, lifecycle_set_invalid_date, lifecycle_set_multipart,
lifecycle_set_noncurrent, lifecycle_transition_set_invalid_date, lifecyclev2_expiration.

**The test signs with version 2, which the library refuses** (32). bucket_create_bad_authorization_invalid_aws2,
bucket_create_bad_date_after_today_aws2, bucket_create_bad_date_before_today_aws2, bucket_create_bad_ua_empty_aws2, bucket_create_bad_ua_none_aws2,
encryption_sse_c_post_object_authenticated_request, object_create_bad_authorization_incorrect_aws2, object_create_bad_authorization_invalid_aws2,
object_create_bad_contentlength_mismatch_below_aws2, object_create_bad_date_after_end_aws2, object_create_bad_date_before_today_aws2,
object_create_bad_md5_invalid_garbage_aws2, object_create_bad_ua_empty_aws2, object_create_bad_ua_none_aws2, post_object_authenticated_request,
post_object_case_insensitive_condition_fields, post_object_escaped_field_values, post_object_expired_policy, post_object_ignored_header,
post_object_invalid_access_key, post_object_invalid_request_field_value, post_object_invalid_signature, post_object_missing_policy_condition,
post_object_request_missing_policy_specified_field, post_object_set_key_from_filename, post_object_tags_authenticated_request,
post_object_upload_checksum, post_object_upload_larger_than_chunk, post_object_upload_size_rgw_chunk_size_bug, post_object_user_specified_header,
post_object_wrong_bucket, sse_kms_post_object_authenticated_request.

**Of the conditions on writes and deletes, only `If-None-Match: *` is supported** (16). atomic_conditional_write_1mb,
atomic_dual_conditional_write_1mb, delete_object_if_match, delete_object_if_match_last_modified_time, delete_object_if_match_size,
delete_objects_if_match, delete_objects_if_match_last_modified_time, delete_objects_if_match_size, multipart_put_object_if_match, put_object_if_match,
put_object_ifmatch_failed, put_object_ifmatch_good, put_object_ifmatch_nonexisted_failed, put_object_ifmatch_overwrite_existed_good,
put_object_ifnonmatch_failed, put_object_ifnonmatch_good.

**A completed object does not record its parts, so it is served as one part. A higher `partNumber` gives 416** (12).
get_multipart_checksum_object_attributes, get_multipart_object_attributes, get_paginated_multipart_object_attributes,
get_single_multipart_object_attributes, multipart_get_part, multipart_single_get_part, multipart_use_cksum_helper_crc32,
multipart_use_cksum_helper_crc32c, multipart_use_cksum_helper_crc64nvme, multipart_use_cksum_helper_sha1, multipart_use_cksum_helper_sha256,
non_multipart_get_part.

**Buckets come from the configuration. They cannot be deleted, do not belong to their creator, and have looser rules for names** (11).
atomic_write_bucket_gone, bucket_create_delete, bucket_create_exists_nonowner, bucket_create_naming_dns_dash_dot, bucket_create_naming_dns_dot_dash,
bucket_create_naming_dns_dot_dot, bucket_create_naming_good_starts_alpha, bucket_create_naming_good_starts_digit, bucket_delete_nonempty,
list_buckets_paginated, object_copy_not_owned_bucket.

**Tags are not supported** (10). get_obj_head_tagging, get_obj_tagging, put_delete_tags, put_excess_tags, put_max_kvsize_tags, put_max_tags,
put_modify_tags, put_obj_with_tags, set_bucket_tagging, set_multipart_tagging.

**The test needs an extension or setting of Ceph's, a torrent, or a header of versioning** (8). account_usage, bucket_get_location,
bucket_head_extended, bucket_list_unordered, bucket_listv2_unordered, delete_marker_nonversioned, get_object_torrent, head_bucket_usage.

**The suite marks these as failing on Ceph too, because boto3 does not send the header that the test intends** (7).
bucket_create_bad_authorization_empty, bucket_create_bad_authorization_none, object_create_amz_date_and_no_date,
object_create_bad_authorization_empty, object_create_bad_authorization_none, object_create_bad_contentlength_none, object_create_date_and_amz_date.

**A file system cannot store the key: a directory with data, or a file and a directory of one name** (5). bucket_list_delimiter_basic,
bucket_list_delimiter_not_skip_special, bucket_list_delimiter_prefix_ends_with_delimiter, bucket_listv2_delimiter_basic,
bucket_listv2_delimiter_prefix_ends_with_delimiter.

**The request is refused, but the library chooses another error code** (5). multipart_checksum_sha256, multipart_copy_invalid_range,
object_checksum_crc64nvme, object_checksum_sha256, object_raw_put_authenticated_expired.

**The library encodes a space as `+` in a listing, and also encodes the prefix** (3). bucket_list_encoding_basic, bucket_list_prefix_unreadable,
bucket_listv2_encoding_basic.

**An empty continuation token is not echoed** (1). bucket_listv2_continuationtoken_empty.

**The library requires `Content-Length`** (1). object_write_with_chunked_transfer_encoding.

**Metadata is returned in the UTF-8 that was sent, and the test expects Latin-1** (1). object_set_get_unicode_metadata.

**The library removes `aws-chunked` from `Content-Encoding` only for a chunked body** (1). object_content_encoding_aws_chunked.

**Anonymous callers are refused** (1). list_buckets_anonymous.

**The HTTP server sends `100 Continue` before authentication** (1). 100_continue.

**CORS is not supported** (1). set_cors.

**The test lists one part number twice, which is `InvalidPartOrder`** (1). multipart_resend_first_finishes_last.

**The key has a control character, which is a valid file name, so the answer is 404 and not 400** (1). object_read_unreadable.
