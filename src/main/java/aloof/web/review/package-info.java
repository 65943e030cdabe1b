/** For analysts: a list compared, explained and judged. */
package aloof.web.review;
